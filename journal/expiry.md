# Expiry, and a clock that cannot be trusted

**Part.** Keeping.

**Subject.** Deleting by a clock that cannot be trusted.

**Status.** Replaced by [cuts.md](cuts.md) and [keeping-cuts.md](keeping-cuts.md).

This is history. Signed cuts have replaced all of it: see [keeping-cuts.md](keeping-cuts.md).

This is the only code that deletes saved data on purpose. There are no timings here; each decision has a test in `internal/store/expire_test.go`.

## The clock

The rule is that a clock moved a year ahead deletes nothing. Three ways were considered, and only the last was built.

- *Compare the wall clock with the monotonic one.* That sees nothing across a restart.
- *Save the time, and pause on a step of more than a day.* A clock that creeps, 23 hours at a time, gets through.
- *Keep a steady clock*, saved every ten minutes, that follows the wall clock but gains at most a tenth on the time that the process has run.
  No sequence of steps or restarts ages anything. Pausing at 72 hours apart is then only a way to tell the operator.

The price is that expiry is late after downtime: an hour off takes ten to make up. `--clock-is TIME` is the way on after a real
jump. It takes a time rather than being a switch, because a switch would be left in a unit file and would approve the next jump.

A clock moved *back* is a danger too, which we saw only while writing this one: what is received meanwhile looks a year old once the clock is right.
Such records are dated by the steady clock.

## A new disk has no steady clock

An independent check showed the flaw in all of the above: the steady clock of an empty disk starts from the wall clock. Refilled under a clock
a year behind, a server dated everything a year back, and closed it once it was told the date. The peers' clocks are now the memory that a new disk
lacks (R14). These choices were reasoned, not measured.

- *Only stop lowering witnessed times.* That leaves live writes. One honest server with an old date and three liars also make the fourth earliest
  time old, so the date would spread with each later repair.
- *Give no receipts until the peers confirm the clock.* Four drifting clocks would then stop all writes. A late date only costs room.
- *Date by the fourth latest peer.* Three liars and one clock that is ahead would date records past the end of every grant, on all servers. We take the fifth.
- With three liars and two honest peers away, a server cannot tell who is right. So the host's sealed time keeps a record too. The price is that a
  thief can delay the expiry of its own life, by claiming times that come true one after another.

What remains: a server's clock is behind, liars and absent peers leave it fewer than five right clocks, and the host's sealed times are old as well.

## The floor

A floor now also waits for six peers: see [floors.md](floors.md).

We first raised a floor in one step. But the server checks a batch against the floor and commits it a moment later, and a host that
was off for 90 days does send such batches. It would have been acknowledged and then hidden. Now the server refuses the epochs first, and
five seconds later the store looks at them again. Writing this down showed a hole: such a batch may wait longer than that for room
on a full disk, and expiry, which makes the room, cannot wait for it. After a full disk, Append now checks the floors itself, and
stops the server rather than acknowledge below one. Checking always would cost a cache miss for each record of every commit.

We also first deleted every epoch that was due. Rebuilding then gave a false alarm for a host that had been off across the horizon: its first
kept checkpoint was young, so nothing showed that what was missing before it had been old. The newest due epoch now stays. So each life's last epoch
outlives the retention for good, at most 4 MiB of share data on a server.

We looked at keeping only that epoch's checkpoint, and did not build it. The floor would have to lie inside an epoch, in the store, in what servers
refuse, in repair, in statements and in both verifiers. And the last batch is the only proof of a clean stop: without it every retired host
would be `open` for ever, and could not be told from one whose tail was cut.

A hold stops the host's floor, and so keeps everything later too. Holes inside a stream would free more, but a rebuild would then have to tell
them from tampering. An epoch that follows a hole counts as covering that hole's time, since the hole may be what is held.

## Freeing the disk

A segment in which all has expired is replaced by an empty one of 4 KiB, so that its going does not look like a deleted file, and empty
neighbours are merged. One that a hold keeps partly alive is rewritten with only what is left.
