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

A limit of 32 MiB left only 20 collections, but `emit` then took 57 MB of its 64. So it is 28, which leaves about 200.

## On a quiet machine

These are three alternating runs of `scripts/time-commands inputs`, with 400,000 lines and no relays. That machine had no tool to write a journal.

| Seconds; processor seconds | 42feac1f | 9bd25d76 |
|---|---|---|
| A pipe | 3.36, 2.95, 3.43; 5.3, 4.7, 5.3 | 2.41, 2.37, 2.33; 3.7, 3.6, 3.4 |
| A file | 3.49, 3.49, 5.20; 5.4, 5.5, 5.7 | 2.74, 2.65, 2.46; 4.0, 3.9, 3.5 |
| Syslog | 3.38, 3.50, 3.00; 5.0, 5.1, 4.4 | 2.69, 2.67, 2.72; 3.7, 3.7, 3.8 |
| HTTP | 4.34, 6.14, 4.19; 7.1, 8.5, 6.8 | 3.25, 3.23, 3.08; 5.4, 5.4, 4.9 |
| OTLP in JSON | 10.08, 9.99, 8.93; 16.8, 17.6, 14.5 | 7.13, 6.77, 6.48; 10.2, 10.5, 9.6 |

**The target of 300,000 lines a second is missed,** at 146,000 to 172,000, and neither HTTP nor OTLP has doubled. `emit` uses only a core and a half, so it waits, for its one reading goroutine or for the spool's syncs. We have not found out which.
