# A server whose disk is nearly full stays behind on a life that it holds back

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** A server whose disk is over three quarters full neither takes nor repairs a busy life, although it has room for it. It says so, and stays out of the margin until room is made.

**What to do.** Add a disk, or run the expiry.

**Breaks.** 6, 42.

**Shown by.** `TestAServerCatchesUpOnALifeThatItsDiskHasRoomFor`.

**Evidence.** It was shown on the programs, as follows. This page once called it a limit, but it is a choice.

A server cannot tell a busy host from a stolen one, and its last room cannot go both to that host and to all others.

**How it shows.** One server had 92 MB free on a disk of 512 MB, and a host saved what takes 37 MB on each server. That server stayed 660 of 1,500 entries behind, with 72 MB still free, and `status --wait` failed.
`status` said why, and left the server out of the margin. It caught up within three seconds once room was made. Nothing is lost, but those entries have one holder fewer meanwhile.

**Cause.** Once less than a quarter of a disk is left, a life that has lately written more than half of what is left is neither taken nor repaired (R27). What it has written counts for half as much only after a day.

**Found by** a reviewer of the promises.

**Why we chose so.** The server sees four peers hold more of one life than half of its remaining room. Two histories give exactly that:

1. The host is honest, and has had a busy hour. To repair it would cost nothing.
2. The host is stolen, and writes to the servers that have more room. Repair would fill this disk, and the server would stop for every host.

A lower bar for repair only moves the point at which the same choice comes up, and leaves the operator less time.

**That is no proof that no fix is possible,** as a second review found. It shows only that the server cannot know who is honest. In the case that was shown, repair would not have filled the disk.

**An attempt.** We treated all repair as a refill, which is held back only in the last sixty-fourth of a disk. The marked test then passes, and the test below fails.
A thief who floods four large disks could then use up the last quarter of the six small ones, where every busy host would be held back. We judged that worse, and took it out.
A rule that asks whether all of the backlog fits has the same flaw, since a thief can send it in parts that do. A restart has the server fetch the life as a refill, so that is how an operator can choose otherwise.

With agreement that harm is smaller than we judged. A record is stored only after seven votes, so at most three honest servers can be holding it back. But beside three liars those three are all needed,
and a thief could then stop every busy host. So we left the rule as it is.

**What it does now** is to stay behind on that one life, out of the margin, and to say why. Those entries are still on the seven servers that saved them.

**Test.** `TestAServerThatHoldsALifeBackSaysSoAndKeepsRoomForOthers` in `internal/server`. The earlier, marked test played the same, and demanded the answer for the first history.
