# The emitter: its spool, its erasures and its speed

**Part.** Saving.

**Subject.** The spool, erasing keys, and speed.

**Status.** Stands.

Unless it says "quiet", a figure is from a 32-core machine that others kept busy (load 20 to 190).

## What outlives the spool

A stream's last header, its inputs' positions and its open checkpoint must survive the files that held them. We thought
through three ways, and built only the last.

- A snapshot of all hosts at the head of each file: 22 MB of checkpoints for 10,000 hosts, ten times a second at full load.
- Copying forward what is still needed when a file goes: the same checkpoints, again and again.
- A second file with each stream's last *saved* position, and a log that holds all that follows. A checkpoint goes there
  once, recovery is a replay, and a missing file shows as a break in the chain. Files can go in any order, so one host
  that the servers put off does not hold the others' files.

We expected files that are filled beforehand to sync much faster than growing ones. Writing and syncing 20 kB took
0.58 ms (p99 5.2) against 0.86 ms (p99 5.9), on ext4 without a journal. That is not worth writing everything twice.

With six servers up and one host writing flat out, the spool stopped at 256 MB and the process peaked at 152 MB.

## Erasing is not free

`runtime/secret` wipes what was allocated inside it when the collector frees it, and tracks each such allocation in a list
under a lock that all cores share. `crypto/hpke` allocates over a hundred times for one key share. We had guessed 1.3 ms
for an epoch, on any number of cores. In a profile of 1,000 hosts starting, epochs were 42% of all CPU.

| `BenchmarkPrepareEpoch` | allocations | one core | eight cores, time per epoch |
|---|---|---|---|
| `crypto/hpke`, nothing erased | 1,271 | 1.26 ms | |
| `crypto/hpke` | 1,273 | 2.50 ms | 1.85 ms |
| `seal.Wrap`: the same bytes, from the stack | 122 | 0.67 ms | 0.27 ms |

Servers still open key shares with `crypto/hpke`, so every run checks one against the other. A host on a fast clock now
turns an epoch in 0.7 ms (quiet, one run).

An idle Go program may not collect for two minutes, so the emitter collects every 2 s while keys are dying. In six runs
of the test that robs the released program, its last copy of a used key was gone 2.5 to 4.8 s after the first look.
**Until then a thief may find it.** A process whose collections are slow rests longer between them, up to 30 s.

CIRCL's Ed25519 has no cache of expanded keys, but it allocates and was no faster (26 and 31 µs against 28), so the
standard one stayed, until [a later round](emitter-cost.md).

## One tick for all hosts

At first each host had its own linger timer, and the spool took whatever had come during its last sync. Every small
group then cost a write to each server and a wake-up there. Now lingers are rounded down to a grid of 4 ms, and a tick's
batches are cut together. Eight seconds of the steady workload, quiet; least / median / most of three:

| | own timers, groups 2 ms apart (`d67170d`) | one grid (`4f0e8be`) |
|---|---|---|
| p99 to saved, ms | 90.6 / 90.6 / 90.6 | 88.6 / 88.6 / 88.6 |
| p99 with a flush, ms | 8.0 / 10.4 / 11.8 | 7.7 / 8.1 / 11.9 |
| servers' CPU, s | 31.1 / 31.9 / 32.9 | 27.5 / 29.0 / 29.3 |
| emitters' CPU with the load generator, s | 23.9 / 23.9 / 24.7 | 20.0 / 20.8 / 21.3 |
| stored bytes per byte | 3.80 / 3.81 / 3.81 | 3.81 / 3.82 / 3.82 |

## Falling behind

Batches that do not fit in memory are read back from the spool. On real machines that took a quarter of the CPU of an
emitter that was behind, which kept it behind. Links were meant to share what one of them had read, but each had looked
before any had finished. Now each reads for itself, and the spool keeps the ten shares' hashes: 5.2 µs for a small batch,
against 11.4. Backfill also waits while live offers are behind.

That halves the cost and does not remove it. Ten links still pay about as much as signing the batch did. Flushing small
batches of 1,000 hosts as fast as they are taken, and so always behind, eight cores saved 320,000 entries/s in 40,000
batches/s (quiet, one run). We had aimed for 500,000 in 60,000.

## A quiet host: 1% of a core was not reached

At 50 entries/s the released program takes 5.0% of a core and 29 MB (quiet, one run of 14 s, start and stop included).
We had counted on the signature checks being the cost. They are a sixth of it. The rest is mostly waking up, at about
45 µs each time on this virtual machine. Side by side, 12 s each:

| linger | 32 cores | one core |
|---|---|---|
| 80 ms | 8.2% (1,816 wake-ups a second) | 4.4% (778) |
| 200 ms | 5.1% | 2.7% |
| 30 s: only reading and tagging | 2.4% | 1.4% |

So `emit` keeps to one core until it is busy. Even with nothing sent it is over the target here.
