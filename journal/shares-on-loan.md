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
