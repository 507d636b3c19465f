# Three liars and a dead host's unsaved batch keep honest servers unsettled

Open.

**How it shows.** The batch is on three liars and one honest server. Honest servers that restart count that stream as unsettled for as long as the liars lie, so `status --wait` fails. Nothing is lost. That breaks promise 42.

**Cause.** By R24 only a comparison settles a stream. Four peers claim the batch, and three of them never supply it.

**What is left to try.** No fix has been built yet. For that stream it looks just like a saved batch with four honest holders, three of them slow. But `status` could name such streams, and judge the margin of all others apart.

**Test.** `TestLiarsWithAnUnsavedBatchCannotKeepHonestServersUnsettled`. Expected to fail.
