# A server whose disk is nearly full stays behind on a life that it holds back

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** A server with under a quarter of its disk left can stay behind on a busy host until room is made. `status` says why.

**Breaks.** 42.

**Shown by.** `TestAServerCatchesUpOnALifeThatItsDiskHasRoomFor`.

**How it shows.** One server had 92 MB free on a disk of 512 MB, and a host saved what takes 37 MB on each server. That server stayed 660 of 1,500 entries behind, with 72 MB still free, and `status --wait` failed.
`status` said why, and left the server out of the margin. It caught up within three seconds once room was made. Nothing is lost, but those entries have one holder fewer meanwhile.

**Cause.** Once less than a quarter of a disk is left, a life that has lately written more than half of what is left is neither taken nor repaired (R27). What it has written counts for half as much only after a day.

**What is left to try.** To repair such a life would pass the test. But a thief who is held back here could then write to the other servers, and have repair fill this disk, which stops it for every host.
Repair could go on down to a lower bar, as a refill does. That would leave the other hosts less room, and the server would still stay behind at that bar. It has not been built.

**Test.** `TestAServerCatchesUpOnALifeThatItsDiskHasRoomFor` in `internal/server` is expected to fail.

**Found by** a reviewer of the promises.

**In detail.** A server whose disk is nearly full can stay behind on a life that it holds back, since it does not repair that life (R27). `status` says why. [More](held-back-life-is-not-repaired.md). (`TestAServerCatchesUpOnALifeThatItsDiskHasRoomFor`)
