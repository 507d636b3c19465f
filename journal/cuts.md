# Only the authority orders deletion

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
no live writes. This is one run, on one machine of 32 cores that was busy with other work (a load of 45 to 85).

| | seconds |
|---|---|
| `expire ask` | 25.6 |
| the same, with three servers frozen | 31.3 |
| `expire sign` | 3.3 |
| `expire publish` | 5.5 |

By the price list, most of the asking is the servers' limit on what one peer may make them read. Signing and publishing do not grow with what is stored.
Asking does. It reads indexes only around the date, but passes over one row of the catalogue for each life and each segment since the last cut, and does so
twice. `BenchmarkAges` gave 780 ns a row. **Extrapolated,** a week at full size is 5,300 segments and 210 million rows, or about six minutes, and longer if live
writes leave no processor to spare. A summary for each chapter in the catalogue would end that, at the cost of a second write for each row. We did not
put that on the write path for the sake of a weekly command.
