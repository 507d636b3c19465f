# Saves come before rewriting

**Part.** Keeping.

**Subject.** What a save waits for on a disk at its limit, how rewriting gives way and catches up, and a start that took a minute.

**Status.** Stands.

## The problem, and how we knew

A server of the fleet writes 288 MB/s of log and 65 of votes, which saves wait for, and 230 of segments, which can wait. Our virtual disks take over 1,000 MB/s at first.
After about 13 GB they have spells of 12 to 25 s in which they take 400 to 500. We infer that their hosts are then writing their own caches out.

[A patch](saves-come-first.patch) times every write, sync, read and freeing of a server by its kind, and has a switch for each change below. Its script plays `BenchmarkFleet` against a server of eight cores, with three peers silent.
It can cap the server's writes at 450 MB/s for 15 s, by a control group. That showed four things.

1. **Rewriting took its half of a slow disk.** It rested less the further it was behind, and not at all from 1 GiB on. Two rewriters then each had a write in the queue at all times.
   A commit is three requests in turn, so it took 100 to 400 ms. The log got 150 to 240 MB/s, and segments up to 240.
2. **Freeing was bound by round trips.** On a file system with `discard` and no journal, each 2 MiB was a request of its own, which is 1,280 for a segment's logs. On a slow disk that held a rewriter for 8 to 16 s, where five logs come in 9.
3. **Beyond eleven logs there is no memory for them,** so they are read back, which adds 288 MB/s. Beyond 7 GiB the loudest hosts were held back.
4. **The committer's own bound was too small for slow commits.** All loud hosts shared 4 MiB in each. That is no part of the store, and was changed beside this.

Pebble and the saved indexes write 6 to 10 MB/s. A commit's time was its write and its sync, but for a tenth of a core of encoding. So we left dirty pages, the catalogue and the locks alone.

## The roofline

A disk of 450 MB/s has 97 to spare beside the log and the votes. If rewriting takes just that, saves hardly notice, and it falls behind by 170 MB of logs a second. So a spell of 30 s needs room for 5 GB of logs, and a quicker disk afterwards.

## What we do

- **One piece beside a commit.** Rewriting, merging and freeing together begin one request while a commit is under way, and then wait for its end.
- **A rest after a commit that has queued,** for twice as long as it took. One piece for each commit still keeps a full disk's queue from ever emptying.
- **Logs are freed 16 MiB at a time.**
- **A server that sorts five logs has room for 16 GiB of them,** and gives way until half of that is used, or the disk is short of space.
- **Catching up has a limit:** 1.25 bytes written and 1.5 read for each byte that is logged.

## What it gains

These are three alternating runs of 32 s with the cap. Both sides are a0aedba9, and the first has all five switched off.

| | Without | With |
|---|---|---|
| p99 from an offer to its receipt, ms | 1,342, 1,480, 1,216 | 82, 85, 82 |
| The worst wait | 1,723, 1,860, 1,355 | 107, 154, 107 |
| Segments under the cap, MB/s | 87 to 148 | 81 to 89 |
| Warnings in the server's log, as for a host that is held back | 1,185, 23,588, 1,998 | 0 |

The steps were timed in single runs, and the disk's own spells differ from run to run. So these say which way each step goes, and no more.

| p99, ms | Before it | With it | The run |
|---|---|---|---|
| One piece beside a commit, larger freeing and more room, together | 2,871 | 221 | 40 s with the cap, before the committer's bound was changed |
| The rest | 661, in a worse spell, with 304 for none of the five | 82 | 66 s without a cap. In the spells the worst wait in four seconds was 141 to 821 ms without it, and 87 to 179 with it. |
| The limit | 849 | 786 | 66 s with the cap. Both reached the backlog's bound, so this says nothing. Its reason comes from the fleet, below. |
| Larger freeing | 13 to 25% of a rewriter's time on a quick disk, and up to 99% on a slow one | 6 to 15% on a quick one | |

**It keeps up.** In that run of 66 s the server had 14 logs after a spell of 24 s, and was back at the usual 5 to 9 twelve seconds later.

On the fleet, one run of a0aedba9 had no sync over 45 ms. Its disks may simply have been good ones.

## Twice the fleet

[The layout that writes twice](two-writes.md#what-a-virtual-disk-does) seemed to be worse at 80,000 hosts. It only meets the disk's limit sooner, since it keeps about 4 GB more there.

| One run of 26 s each | Saves fall behind after | p99, ms |
|---|---|---|
| One log at a time, as before that layout | 12 to 16 s | 4,079, with hosts held back |
| Five at once, with all of the above | 8 to 12 s | 4,976 |

While they fell behind, the second wrote 5 to 7 MB/s of segments. The disk took 390 MB/s of the 707 that the log and the votes need, in writes of up to 520 ms. No layout helps with that.
On the fleet, one log at a time wrote 710 MB/s instead of 500, and was no quicker. So the layout stays, and twice the fleet needs a better disk.

## A start that took a minute

A kill between a segment's rename and the removal of its five logs leaves both. The next start noted the logs as kept, and left their comparison to the background.
But a note does not say why a file is kept, so **the start after that one** compared them before it listened. A server that lies in the lab is started twice.

Such logs now get no note. Each start finds them replaced anew, and under load their comparison takes a tenth of a core. In `BenchmarkStartBesideLeftovers`, one run each, the second start took 57 s before and 0.17 s now.

The larger backlog costs a start little. `BenchmarkStartAfterAKill` took 2.1, 2.3 and 1.4 s with 7 full logs, and 2.9, 2.1 and 3.0 s with 24.

## What failed, and our wrong guesses

- **Having rewriting wait while offers queue,** as merges do. It looked good in the rig: 71 ms at twice the fleet. But it only hid the work, with 20 logs left at the end.
  A needed server also gives that signal for as long as three are out. So on the fleet all seven rested from second 30, and resumed together at 47, with 1,000 to 1,750 MB/s written and syncs of up to 650 ms.
  Those seconds were the whole slowest 1% of a run. We took it out, and added the limit. Rewriting costs a healthy server only 0.2 cores, so there was little to gain.
- **Letting rewriting have more beside each commit as logs pile up.** It takes the disk back just when a spell has lasted a while. One bound is simpler, and later.
- **Room for 12 GiB, with 6 of them for giving way.** The cap and a spell after it, 35 s in all, used that up, and waits went from 100 ms to 1,100. We have not repeated that run with 16.
- **We took a lagging server's dear rewriting for page faults.** It had 60 a second. That machine was slow at all that touches memory.
- **Our first runs of twice the fleet were of four times,** since we doubled both the hosts and their rates.

## What is left

- A disk that stalls by itself still stops its server. On one cluster, syncs took up to 6 s while only the log was written.
- From half of the backlog on, rewriting competes as it used to. In those two runs that gained it 50 MB/s, and cost saves a second.
- Catching up reads the logs back. A disk that can only just carry the steady load never gets out of that, and ends by holding hosts back.
- Votes are 18% of what saves wait for.
- Serving a peer's repair costs 0.2 cores, apparently in filling fresh pages of the kernel's cache, at 80 MB/s. We did not try reading past the cache, since three peers ask for the same blocks.
- Nothing in the store's processor time stands out. Of about 0.9 µs a share, rewriting has 0.4, indexing 0.3 and the commit 0.2.

## The limit began without its slack

`TestARebuildReadsWhatIsOnHoldBelowAContestedCut` failed in every run once rewriting had its limit. A store began with nothing saved up, so even the erasure of a few entries rested while anything was being appended.
The test stops its servers just after a cut, and its hold then found the entries still there. Nothing was lost, and the answer was true. A store now begins with its 32 MiB saved up, and the test is unchanged.
