# The bytes on a server's link

**Part.** Saving.

**Subject.** Every byte of a batch on a server's link, echoes in runs, and the linger that fits.

**Status.** Replaced by [parcels.md](parcels.md).

[Parcels](parcels.md) have since replaced the rolls and runs that are described here.

## The problem

With three servers out, [the scale model](scale-model.md) had a p99 of 635 to 754 ms. Its doubling left about 2% of a link of 445 MB/s. We counted each kind of frame at one server, in a doubled second at a linger of 170 ms.

| | MB/s at the fleet's size | Can it shrink? |
|---|---|---|
| Entries, tags and padding | 330 | No: the host signs those, and they are encrypted. |
| Path 109 B, signature 64, header 21, ticket 16 | 47 | See below. |
| Second copies of alarms, and of what was unsaved before them | 20 to 35 | Only with the time for which batches are unsaved |
| Echoes and words that they are stored | 20 | Yes |
| TLS, nearly all of it for those | 8 | With fewer packets. In a real fleet it is under 1. |
| Checkpoints | 3 | No |
| Lists | 1, but 22 for two seconds | Yes. That burst, 13 s after the start, was the miss in the sixth doubled second. |

So the floor is over 400 MB/s at any linger that allows 250 ms, and **the aim of 250 ms on links of 400 cannot be met with these formats.**

## The options

| | Saves, a batch | Outcome |
|---|---|---|
| Offers without paths | 77 B | No. Whoever has a copy of the host's memory and a relay could have worthless shares signed for under the true name. |
| Tickets of 8 bytes, or one for a whole frame | 8 to 16 B | No. The first halves a MAC for half a percent, and with the second a thief spoils his neighbours' frame. |
| Echoes without a locator | 36 B of 108 | Less than runs give. |
| Tags of four bytes | 36 B | Unsound: a thief would hit one within hours. |
| One tag for a relay's frame | about 100 B | Servers get different frames whenever one refuses or skips a share. |
| **One tag for consecutive places in a relay's roll** | about 100 B | Built (R46). |

A run is only a shorter way to say the same echoes, so the exhaustive model's rules did not change. The simulator's thief now gives rivals one place in a hostile relay's roll, and seed 31 catches a server that does not check a run's tag.

Three things were needed so that nobody can make runs fail for others:

- **Every share is named as it is read,** and a relay sends the bare name of any that it holds back.
- **A second copy is echoed by name,** at its vote and when it is stored. Otherwise a relay that garbles its roll could delay an alarm until the questions. To ask for the names again was simpler, and would have cost an alarm 80 ms.
- **A bound on those repeats.** The first form had none, and a review grew a heap by 80 MB/s with one batch while a commit hung.

The revision rides in the certificate's serial number. A further protocol name would have broken the pass that older servers read.

## Each change by itself

These are from the fake clock of `test/scale`, with three servers out, one run each.

| | Before | After |
|---|---|---|
| Runs: the steady link | 327 MB/s | 298 |
| Runs: the doubled link | 433 to 439 | 427 to 435, since fewer queues also shortened the linger |
| Runs: counting, by `BenchmarkCount` | 950 ns a batch | 660 to 820, and 470 with one digest for all peers |
| The longest linger 140 ms for 170: the first doubled seconds | 263 to 275 ms | 248 to 254 |
| The load sinks only as fast as the link has room | 248 to 254 | 255 to 260; with a load that hardly sinks at all, 239 to 250. That is within the spread of single runs. |
| A batch of 24 KiB lingers for 32 ms (tried at 20 and 32 KiB) | 255 to 260 | 231 to 242 |

A linger of 132 ms was no better than 140. A steady linger of 50 ms gave 134 to 155 ms for 143 to 159, and took 20 MB/s more, so **the aim of 130 ms is missed:** a save takes 75 to 80 ms after its cut.

*Wrong guess:* that any queue shows a link's width. On a real clock the stalls of a start made idle links seem full, and steady seconds had 180 to 200 ms. Only a standing queue counts now, and a higher rate refutes it.

## The whole model, on a real clock

These are three runs each of `scripts/scale-model .`, on 16 cores, with files in memory and shared checks. Those of 73d2b7d9 lasted 36 s in place of 50, on a machine that lost time to other tenants.

| p99, ms | 73d2b7d9 | 7b6c912c |
|---|---|---|
| With the doubling, on 445 MB/s | 494, 516, 528 | **248, 251, 255** |
| The same, only while three servers are out | 504, 528, 537 | 257, 266, 276 |
| Without it, on 340, while three are out | 287, 293, 301 | **166, 168, 172** |
| The same, over the whole run | 399, 426, 475 | 239, 261, 264 |

All 899,540 entries of the first row were rebuilt past three liars each time at 7b6c912c. **So 250 ms is reached in one run of three, and 165 ms is missed.** The worst doubled second, at 288 to 307 ms, is the third, in which
the loudest hosts happen to flush often and their copies take 27 MB/s. On 340, the rest is the three servers' return, which keeps the links full and has 190 to 374 ms.

A run's header could shrink from nine bytes to two if both ends kept state. That is 2 MB/s in the model and a tenth of that in a real fleet, so it was not built.

## R46 in detail

[The protocol](../docs/protocol/relays.md) has the rules and their reasons. These are the details that it leaves out.

**R46. A relay's batches are echoed in runs.** A relay numbers the batches that it offers, and tells each server all their names in that order: by the share, or
by the bare name if the share has to wait. That list is its **roll**. A server echoes up to 64 consecutive places as one **run**, with one tag over their names.

A server names each share as it reads it, even one that it refuses, so a thief cannot keep his neighbours' runs from being checked.

**In an overload the backlog stays in the relays.** A relay sends a server only about 300 ms of offers beyond what both that server and the seventh quickest have read, as pings show.
Otherwise quick servers would run so far ahead that their echoes expire. A server asks about a vote only once it has waited five times as long as others do, or 3 s. While nothing is secured, it asks about a few, and about more if that helps.
A server that is too slow is not sent what seven others have saved. It misses long stretches of some hosts, which are cheaper to repair than short ones of all.
