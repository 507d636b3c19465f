# Only the authority orders deletion

**Part.** Keeping.

**Subject.** Why only the authority orders deletion, and what it takes to ask.

**Status.** Stands.

How cuts are [kept](keeping-cuts.md) and [read](reading-after-cuts.md) has files of its own. This one is about why there are cuts, and how they are ordered.

## The problem

Everything else in the system proves itself. The [floor](floors.md) did not: servers remembered it and voted on it, and a server on a new disk had
forgotten its vote. When the simulator wiped many servers after an expiry, 16 of 80 schedules failed, and in one a thief's entry came back as valid.
Each earlier repair had added a mechanism: closing, the peers' clocks, a steady clock, two times in both verifiers.

| Option | |
|---|---|
| Mend the floor again | It would still be a memory, and the next lost disk would be the next bug. |
| Seven servers sign a certificate, with no authority | It proves itself, but four wrong clocks and three liars could delete with nobody looking. (Reasoned.) |
| The authority signs a date for the whole fleet | One signature, but each server would again judge by its own dates what lies below it. (Reasoned.) |
| **The authority signs a cut for each life, on seven answers** | Chosen. A prototype failed none of 320 such schedules. |

The price is a weekly step, and the disk for a week more.

## A checkpoint at every number was not enough

The rule began as "a checkpoint for every number since the last cut". Its argument is that one of four honest servers holds an old
checkpoint wherever the host might yet save something. Writing that down showed what it assumes: that the server *goes on* holding it.
Repair restores only what four servers hold. So a thief gives each server an epoch 3 of its own, and all of them the same epoch 4. They consent to
a cut at 4. Disks are replaced, one at a time, and those servers come back without an epoch 3. The host wakes, saves its own, and the cut takes it.
On ten real servers that worked, with no liar at all (`TestCheckpointsThatRepairCannotRestoreBearNoCut`).

Now each checkpoint must follow the epoch before, so the one that seven sign for commits to all below it. A checkpoint has two links back.
We use the one to the last batch, which the store's indexes have, and only that one: if servers could choose, a thief would point the two at different chains.
The price is that a life which has lost the end of an epoch is stuck there.

## Only a revoked life is cut past a break

At first the authority could be told to pass over a break in any life. What the host saved in the break between the asking and the publishing was
then lost, however young, and the command only warned of that. Nothing that a server holds tells a number that the host has left behind from one that it has yet to use.

| Option (the first two were reasoned, not built) | |
|---|---|
| Sign a fence first, which closes the break to writes, and ask again once seven servers have it | A second kind of order to keep and spread, and two walks to the vault. |
| Servers refuse a checkpoint below one that is older than the retention | The write path would depend on a clock, and a clock that is set back would open the break again. |
| **Pass over only in a revoked life** | Chosen. A revocation is that fence, and each answer already names the cluster file that has it. The flag is gone. |

The price is that such a host needs a new life. An honest one gets there rarely: a crash leaves no break, and one that has lost its spool must enroll again anyway.
(`TestNoServerConsentsToPassOverNumbersThatAHostMayYetUse`, `TestARevokedLifeIsCutPastItsBreak`)

## Seven answers of one moment

A server cannot know that its disk is old. So a cut was safe only if each signer had settled the life with its peers, and three liars can prevent that for ever:
a dead host's unsaved batch, on one honest server and on the three, looks just like a saved one. Dropping the condition [could cut young data](early-bugs.md#answers-from-different-moments-could-cut-what-was-young),
since the argument "four honest servers hold it, and any seven include one" is true of one instant, and the seven answers were of seven.

| Option (only the last was built) | |
|---|---|
| Consent if the doubts lie only above the cut | The dead life could still never be cut whole, and a rival of the cut's checkpoint may lie above it. |
| The authority accepts only answers that were signed within some minutes | It would rest on clocks, and on a refill being slow. |
| The authority gives out a nonce | That shows that no answer is earlier than the nonce. It says nothing of the time between them. |
| An unsettled server asks six peers before it consents | Each question would cause nine more, and those six answers are again of six instants. |
| **Each server gives a random token, and all sign the ten** | Chosen. It takes one small question, and 32 bytes in an answer. `expiry.Moment` has the proof. |

The proof counts no faults: whatever four honest servers held at that instant is safe, and what fewer held could not be rebuilt without liars.
With more than three faults the old condition was the more careful, since it also kept what only three honest servers still had.
The token is that of repair's round, which already begins anew at each start, pause and loss. One for each start and loss, as first sketched, would have survived
a machine that is resumed from a snapshot, with its old memory beside its old disk. It is drawn afresh and not derived from the round's number, which such a machine would use twice.

The price is that a server which restarts or finds damage during the asking is left out of the rest of it. With seven servers up, that means asking again.

## Smaller decisions

- **A rival is whatever R9 calls one,** not only a second checkpoint in the epoch. A thief's checkpoint with a high first number would otherwise
  make insertions of all that the host has saved since.
- **One signature for many lives.** A signature for each consent would be 400,000 to check on an offline machine. Now there are about 6,000.
- **The search steps back by 1, 8, 64 and so on,** and only for the servers that have not consented. Trying one epoch at a time would let liars, who
  claim much and sign nothing, cost a round for each epoch between the honest servers. In 20,000 random cases it never ends below the slowest of
  seven honest servers, and takes at most 12 rounds.
- **A whole cut needs no identical end.** The last batch of a dead host may be on three honest servers only, and three liars would then have a veto.
  Nor does it need a chain, since a revoked life can save nothing more.
- **A hold covers the time between epochs too.** That a host was not recording is evidence, and takes the epochs on both sides.
- **The authority keeps no list of cuts,** only a line for each signing. Servers consent only above their own cut, and a lower cut does no harm.
- **Overdue is counted by lives, with the rule of the asking.** The age of the newest cut would stay quiet while one life is cut and the rest are stuck,
  and the age of the oldest record would fire for every hold.

## How long it takes

`go test -run '^$' -bench Expiry -benchtime 1x ./test/operator` runs the real commands against ten real servers, with 40,000 hosts of three epochs each and
no live writes. Each column is one run, on one machine of 32 cores that was busy with other work.

| seconds | at first (load 45 to 85) | now (load 20 to 35) |
|---|---|---|
| `expire ask` | 25.6 | 22.9 |
| the same, with three servers frozen | 31.3 | 27.9 |
| `expire sign` | 3.3 | 1.8 |
| `expire publish` | 5.5 | 3.8 |

By the price list, most of the asking is the servers' limit on what one peer may make them read, 200 MiB of work a second. Signing and publishing do not grow with what is stored.

### A whole week

Three epochs say little. At full size a week is 10,080 epochs of each life, in about 5,000 segments. `BenchmarkAskingAboutAWeek` in `internal/server` builds that
for 64 lives on one real server, with tiny entries, and does both rounds for each. It showed two costs.

- Each round read one row of the catalogue for each segment since the last cut. We knew that, and had extrapolated six minutes from it.
- The search for a rival looked for the next epoch by reading 16 chapters of rows, and every index in the rest of the first. Nobody was charged for it.
  It now tries the very next number first, and every walk through the rows begins with a single chapter.

| Option for the rows (only the last was built) | |
|---|---|
| Use all cores | The limit on a peer would still make it seven minutes, and that limit is what holds a liar back. |
| Keep the first round's result for the second | It saves half at best, and the look that is signed must come after the tokens. |
| Cut only at the edges of chapters | Four hours of segments would be left partly expired, and be rewritten. |
| Work out each life's reach in the background, and remember it | It must be forgotten at each late record and each loss, and is missing after a restart. |
| The times of each day in the stream's holdings | Those are written for all streams every ten seconds: 46 MB more each time. |
| **One key for each chapter, with bounds on its times** | Chosen. It has no state in memory, needs no background work, and serves any date. |

We had turned that key down, as a second write for each row on the path of live writes. That was a wrong guess: only merged segments need it, and they have
one row in 64. A chapter with anything in a log or a fresh segment is simply read by its rows. The bounds only widen, so a stale key costs time and never makes anything look older.
The cost still grows with the days since the last cut, but by 40 keys a week and not by 5,000 rows.

| One life, on one server | before | after |
|---|---|---|
| work that is charged | 2,112 KiB | 241 KiB |
| time, 64 lives, first pass | 12.2, 12.3 and 14.7 ms (load 15 to 120) | 1.8, 1.9, 2.4, 3.1 and 4.2 ms (load 60 to 140) |
| time, 512 lives, first pass | not run | 1.2 ms (load 160 to 200), of which processor time was 0.31 in the first round and 0.79 in the second |
| **extrapolated** to 40,000 lives, by the limit on a peer | 412 s | 47 s |
| **extrapolated,** by the time, on one core | 490 s | 49 s from the run with 512 lives, and 73 to 170 s from those with 64 |

The runs with 64 lives last about a tenth of a second, on a crowded machine, so we go by the one with 512. The second round also runs three questions at once.
All these files were in memory. A real server reads about eight indexes and one checkpoint of each life from its disk.

### Checkpoints in a remote store

A consent names the enrollment, which only the checkpoint itself has. With `--remote`, that has moved away 83 days earlier. Three reads at a time, at 30 ms each, would be
400 s for 40,000 lives. A server now looks up a question's checkpoints first, and waits for 64 remote ones at once. `BenchmarkRemoteCheckpoints` read 40,000 in 21.6 s,
from a real S3 server behind a delay of 30 ms. The enrollment's digest could go into the indexes instead, but that would make every entry of the logs' indexes larger, on the path of live writes.

[The specification](../docs/protocol/keeping.md#r33-only-the-authority-orders-deletion) has the exact rules. Cuts need not wait for a probation: R33 rests on four signers that are not faults, and assumes nothing of the other three.
