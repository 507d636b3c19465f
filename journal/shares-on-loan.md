# A host's shares are on loan

**Part.** Saving.

**Subject.** How a busy emitter uses the memory of its shares again, within its 64 MB.

## The problem, and how we knew

Each full batch made 640 kB of shares, and nearly as much again when it was read back from the spool. For 600,000 lines from a pipe the collector ran 557 times.
With the pages that it gave back and touched again, that was about two fifths of `emit`'s time. The roofline is 4.3 µs a line.

The heap's limit of 24 MiB left no room either. The runtime's own tables count for 12 MB of it, although half of those are never touched. So with 9 MB in use, the next collection was due at 10.4.

## The options

These are processor seconds for 600,000 lines of real logs, 259 bytes each, from a pipe. The machine was crowded, so each row has its own runs of the program as it was.

| | By relays: before, after | Direct: before, after | Peak, MiB |
|---|---|---|---|
| A limit of 38 MiB alone | 4.5 to 5.0, 3.3 | | 58 |
| Pools alone, with the limit of 24 | 4.5 to 5.0, 5.6 to 6.0 | | 46 |
| No shares kept of a large batch, which is read back from the spool ([patch](shares-read-back.patch)) | 5.2, 3.9 to 4.0 | 6.9, 8.5 to 8.7 | 47 |
| The same, with a limit of 28 | 5.8, 3.2 to 3.4 | 8.4, 6.3 to 6.5 | 50 |
| **Shares on loan, with a limit of 28** | 5.0, 3.4 | 8.3, 4.2 | 49 |

*A wrong guess.* We expected pools to help by themselves. But what lies in a pool counts as in use, so the collector ran without a pause, and each run emptied the pools.

**To read back from the spool lost robustness.** An independent tester emptied the spool's file under a busy emitter. The release before saved all 150,000 lines from memory. That design stopped, and lost over a thousand that it had accepted.
`TestBatchesInMemoryAreSavedAlthoughTheSpoolWasEmptied` now guards that.

## The choice

A batch's shares have a count of their holders: the spool's writer, the cache, and each route that is sending them. The last to return them puts their memory into a pool. What is cached, and for how long, is as before.
A holder that forgets to return them costs only garbage. One that returned them twice could send another batch's bytes, which no server takes, since they do not fit the signed root.

Pools come in sizes of a power of two and of three quarters of one. With the former alone, a full batch would take twice its size.

A limit of 32 MiB left only 20 collections, but `emit` then took 57 MB of its 64. So we first chose 28, which left about 200. It is [32 now](#what-the-reader-waited-for).

## On a quiet machine

These are three alternating runs of `scripts/time-commands inputs`, with 400,000 lines and no relays. That machine had no tool to write a journal.

| Seconds; processor seconds | 42feac1f | 9bd25d76 |
|---|---|---|
| A pipe | 3.36, 2.95, 3.43; 5.3, 4.7, 5.3 | 2.41, 2.37, 2.33; 3.7, 3.6, 3.4 |
| A file | 3.49, 3.49, 5.20; 5.4, 5.5, 5.7 | 2.74, 2.65, 2.46; 4.0, 3.9, 3.5 |
| Syslog | 3.38, 3.50, 3.00; 5.0, 5.1, 4.4 | 2.69, 2.67, 2.72; 3.7, 3.7, 3.8 |
| HTTP | 4.34, 6.14, 4.19; 7.1, 8.5, 6.8 | 3.25, 3.23, 3.08; 5.4, 5.4, 4.9 |
| OTLP in JSON | 10.08, 9.99, 8.93; 16.8, 17.6, 14.5 | 7.13, 6.77, 6.48; 10.2, 10.5, 9.6 |

That missed the target of 300,000 lines a second, at 146,000 to 172,000, although `emit` used only a core and a half.

## What the reader waited for

We had suspected the spool's syncs. In a trace on a busy machine, the one goroutine that reads and tags worked for 2.2 s, waited for a thread for 2.4 and for the collector for 0.8, and for everything else for 0.3.

With a backlog, 14 to 16 MB are in use, and the limit of 28 MiB made 14 to 16 the collector's goal too. So it ran about 100 times a second and emptied the pools each time. Three fifths of the buffers were then made anew.
These are single runs of a million lines from a pipe, on a busy machine:

| The limit, MiB | 28 | 30 | 32 | 34 | 36 | 200 |
|---|---|---|---|---|---|---|
| Processor seconds | 9.3 | 7.1 | 6.3 | 5.9 | 5.8 | 5.3 |
| Peak, MiB | 49 | 49 | 51 | 53 | 55 | 91 |

We took 32. In 24 runs each of `TestAnEmitterWhoseHeapReachesItsLimitKeepsWithinItsMemory`, the highest peak was 57 MB with 28 and 56 with 32, since a collector that is less behind overshoots less.
We also removed two small allocations for each line, and did not time that by itself.

| Three alternating runs on a quiet machine: seconds; processor seconds | abd86f5f | With both changes |
|---|---|---|
| A pipe | 2.37, 2.51, 2.31; 3.9, 3.8, 3.5 | 1.91, 1.85, 1.84; 2.8, 2.6, 2.6 |
| A file | 2.78, 2.45, 2.56; 4.3, 3.5, 3.8 | 2.15, 2.26, 2.20; 2.9, 3.1, 2.9 |
| Syslog | 2.72, 2.48, 2.64; 3.9, 3.4, 3.8 | 2.02, 2.09, 2.10; 2.6, 2.8, 2.8 |
| HTTP | 4.23, 3.34, 3.28; 5.9, 5.6, 5.4 | 2.45, 2.78, 2.58; 3.4, 4.3, 3.8 |
| OTLP in JSON | 6.47, 6.96, 7.20; 10.2, 11.1, 11.3 | 5.71, 6.76, 5.69; 8.0, 8.8, 8.0 |
| A journal | 6.79, 7.06, 7.10; 11.0, 10.7, 10.5 | 5.73, 5.33, 5.26; 7.5, 8.4, 7.9 |

**The target is still missed,** at 177,000 to 217,000 lines a second, and HTTP and OTLP are about 1.7 times as fast as at 42feac1f, not twice.

Two things failed:

- A limit that always leaves 20 MiB above what is in use gained a further tenth. But the pools count as in use, so it rose by itself, and that test reached 58 MB of its 60.
- Finding the end of a JSON string byte by byte, once it has shown an escaped quote, took 1.37 s against 1.47, which is within the noise. OTLP is slow because each level of a request is scanned again.
