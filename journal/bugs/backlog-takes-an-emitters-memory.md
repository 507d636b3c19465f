# An outage's backlog takes an emitter past its documented memory

Open.

**Kind.** Writes can stop.

**Effect.** With many small batches unsaved, an emitter takes about as much memory as `--buffer` has of them. A hard limit would kill it.

**What to do.** Leave room for `--buffer` above its memory.

**Breaks.** 45.

**Shown by.** `TestABacklogInTheSpoolTakesNoMemory`.

**Found by** an independent tester.

**Evidence.** With one short line to a batch, the default buffer took `emit` to 171 MiB in the outage, and to 264 MiB while it drained. A buffer of 512 MiB took it to 447. With long lines that was 82.

**Cause.** Each unsaved batch has an `outbound.Item` in memory, and takes only about 1,100 bytes of the buffer. The heap may be twice what is alive.

**What is left to try.** Make items only for the front of the spool. The lists of what is unsettled, unpassed and unreported all hold every item, and so does a start, so each of them must then be read from the spool in pages.
