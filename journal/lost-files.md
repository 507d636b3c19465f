# A store that says what its files really hold

**Part.** Keeping.

**Subject.** A store that says what its files really hold.

**Status.** Stands.

## The problem

Servers now find what they lack by comparing stretches ([ready-is-a-comparison.md](ready-is-a-comparison.md)). That is only as good as
the stretches are true. The store believed its catalogue: a segment that was deleted under a running server stayed listed until
the scrub came to it, which may take 30 days, and commits went on into a deleted log. Also, the stretches of every stream are asked for
every few seconds, so they cannot be read from the indexes each time, as our first version did.

## Keeping stretches

| Option | |
|---|---|
| Read the indexes at each call | Built first. It grows with the days kept. Under an attack with fragmented epochs it took 26 s of a server's CPU in one run. |
| Update the stretches with each record | Only reasoned. It adds work for every record, and the catalogue would have to save a state that includes the logs, whose files it does not track. |
| Keep what the segments hold, and add the logs' indexes at each call | **Chosen.** A commit does nothing for it. A lost log needs no bookkeeping. The saved state is true of exactly the segments that the catalogue lists. |

A summary forgets the inside of a chain, so it cannot follow a loss, a rival or a copy there. We did not try to teach it. Every such event
does one thing: it puts some epochs in doubt, and their indexes are read again. Damage, a lost file, a purge, an older catalogue and a
merge that reads a damaged block after all go this one way.

A stolen host can break its chain in every epoch. Keeping all of that would let it choose how much memory and catalogue it takes. So a stream
has at most 128 sections, and the middle ones become a digest. Reading for one stream's doubts gets a two-hundredth of the time within
`Stretches`, and a twentieth in the background.

## Noticing

| Option | |
|---|---|
| Look at every file every few seconds | 0.6 s of CPU for 68,000 segments, each time. It is the fallback where the kernel has no watch to give. |
| inotify alone | It can overflow, sees nothing of a folder that is swapped, and the simulated disk does not have it. |
| inotify, and 256 files a second in turn | **Chosen.** A small store needs no watch at all, so tests and the simulator run the same turns. |
| Close the whole store and open it again after any change | Only reasoned. It is one mechanism, but it stops commits while the logs are scanned, for the loss of one old file. Only the catalogue is treated so. |

A write to a deleted file succeeds, and so does one beyond the end of a file that was cut. So each commit looks at its log's name
before the write and after the fsync. If the log is cut in the microseconds between the first look and the write, the hole is
found when the log is rewritten, some 20 s later at most unless there is a backlog.

The store used to fill the gap of a deleted file with an empty segment. That made a mistake final: a segment that was moved
away and back was removed as replaced. Gaps now stay open, and no merge covers one.

## Copies with holes

The runbook allows a new disk to start from a copy of the old one. A copy with runs of zeros has the right indexes, so it compared as equal, and the
server was ready at once. The scrub would have found the holes within 30 days.

| Option | |
|---|---|
| A step in the runbook that waits for a scrub | Whoever forgets it, or restores a backup without the runbook, loses data. |
| Read everything at every start | Days at full size, for each restart (extrapolated). |
| Read the files whose time of change is not the one that the catalogue has | **Chosen.** The catalogue already had that time. No copying program can set it. |

A segment that the catalogue lacks is read too, since a copy may have holes in its catalogue. So after a crash the segments of the last ten seconds
are read again. Only `status` waits for the reading. If statements did too, one `chown` on all servers would put every rebuild in doubt for as long as it took.

## Numbers

All are CPU time, from single runs on a machine that was busy with other work (a load of 50 to 200 on 32 cores), with a warm page cache.

| `BenchmarkSegments` | 1,000 | 10,000 | 68,000 (1.17 PB) |
|---|---|---|---|
| Start | 26 ms | 112 ms | 517 ms |
| The first look, in the background | 12 ms | 126 ms | 594 ms |
| Each later look | 3.7 ms | 1.4 ms | 1.4 ms |

| `BenchmarkDays`, ten streams with an epoch a minute | 1 day | 30 days |
|---|---|---|
| Start | 17 ms | 14 ms |
| Noticing a deleted day, and new stretches | 2.6 ms | 7.5 ms |
| Start without the catalogue | 10 ms | 415 ms |

With 40,000 streams in a segment and two logs, `Stretches` took 4.4 µs a call, and the loss of that segment 1.6 s (`BenchmarkStretches`).
A commit's two looks at its log take 4 µs each. In `BenchmarkLoad` a record cost 7.7 to 8.3 µs before, and 8.6 µs after. We first wrote
the holdings to the catalogue with every segment, and now do so only when it is saved; the noise was too large to measure that gain.

## What is left

- A start still reads every segment's name and key, 7 µs each. It cannot notice that any one of them is missing without that.
- A lost catalogue is made again from all indexes, and reads wait meanwhile. At full size that is terabytes (extrapolated).
- If more than 1,024 segments go at once, everything is in doubt, and the stretches are vague until all indexes are read again.
- A table of an earlier catalogue that is put back under the name of a present one is noticed only if its length differs.
- A log that is put back counts from the next start. Until then its records come from the peers.
