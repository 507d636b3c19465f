# One owner for the emitter's sending

**Part.** Saving.

**Subject.** The emitter's sending as a state machine, and receipts checked by the standard library.

**Status.** Partly replaced by [relays.md](relays.md).

## The problem

What decided "saved" was spread over six files of the public package. Its state lay in four types, under the emitter's one
lock, a second lock for each connection, and several atomics. The same lock guarded the spool's files and the key file, and
every piece could be tested only through sockets. Relays are to be built on just this part.

## What was chosen

| Package | What it owns |
|---|---|
| `internal/protocol/quorum` | The rules. A receipt can only come out of `Check`, so one that is unchecked cannot be counted. |
| `internal/host/outbound` | The `Outbox`: queues, windows, retries, backfill and tallies. Events go in with the time, and offers and effects come out. |
| `internal/host/sender` | The sockets, and the one lock by which an event reaches the `Outbox`. |
| `internal/host/batching` | Sealing, the spool, erasing keys, and telling the caller. |
| `emitter` | Nothing. It has the same API, and its documentation. |

The policy is the same as before: no window, rest or bound was changed.

**A lock, or a goroutine with a channel?** Both give one event at a time. A goroutine would be woken for each event, and its
caller again for each answer, and waking threads was already 13% of a busy emitter ([emitter-cost.md](emitter-cost.md)). So an event
runs on its caller's goroutine. That was reasoned: the other form was not built.

**A signature is checked between two events.** `Acknowledged` returns the hashes, and `ReceiptsChecked` takes the result. Inside
one event, ten servers' checks would queue behind each other.

**The spool's state is no part of it.** It used to advance at the moment of the seventh receipt. Now the goroutine that tells the
caller advances it afterwards. That can only make a file stay a moment longer.

Relays have since cut this state machine in two. Its half for single servers is now `internal/fanout` ([relays.md](relays.md)), and
the `Outbox` chooses among routes ([routes.md](routes.md)).

## What it costs

All figures are from a very busy machine (a load of 70 to 180 on 32 cores), so the two versions ran **at the same time**.

| | Before | After |
|---|---|---|
| `peak` with 1,000 hosts and 40,000 entries/s, two pairs of runs: p99, ms | 123, 111 | 130, 111 |
| p99 before the faults | 98, 128 | 98, 126 |
| p99 while catching up | 153, 118 | 220, 120 |
| the generator's own lag, ms | 78, 38 | 118, 23 |
| emitters' processor, s | 135.5, 144.9 | 135.9, 146.2 |
| `peak` at a tenth of its size: p50, ms | 64.0 | 64.0 |
| p99 before the faults | 106 | 108 |
| p99 of the whole run (the generator itself was up to 240 ms late) | 348 | 365 |
| catching up, s | 5.3 | 4.5 |
| emitters' processor, s | 41.3 | 42.1 |
| One `emit` at 50 entries/s, % of a core | 3.62 | 3.65 |

*A comparison that failed:* whole `peak` runs, one after the other, gave a p99 of 116 ms before and 485 after, with 294 and 250 s of
processor. The machine's load doubled between them, and the generator's own lag went from 49 to 221 ms, so they show nothing either
way. The whole workload has not been compared on a quiet machine.

## Receipts are checked by the standard library

The emitter had its own Ed25519 verifier, with tables of each server key's multiples. It was three times as fast, and it was our own
arithmetic that decided what is saved. Without it the quiet `emit` went from 3.38% of a core to 3.62%, and from 32.4 MB to 30.4
(one run of 30 s each, side by side, with other changes between the two builds). That is under the tenth for which we would keep such
code. The price is higher when a checked signature covers few batches, which is the quiet host's case.

## Why the tests became slow under the race detector

Our first guess was the forced collections that wipe keys. The profiles show handshakes instead, at over a quarter of the time. Scripted
servers hang up on the real servers' calls, and a client answered each hang-up with 64 more handshakes, which was a
[bug](early-bugs.md). Mending it took `TestDeafServersDoNotHoldUpAStream` from 63 s of processor to 51. The rest is spread out.
`TestEveryStepOnTheDiskMayFail` alone takes 210 s, for hundreds of emitters and rebuilds with ten handshakes each, and the disks in memory
allocate 1.7 GB as their files grow. Neither was changed.
