# An input that reads nothing looks healthy

Open.

**How it shows.** `/readyz` says ready and no metric tells of it, although a warning is logged and a note is sealed.

**Cause.** The monitoring knows nothing of the inputs' troubles.

**What is left to try.** No fix has been built yet. It needs a gauge, an alert and a 503.

**Test.** `TestAnInputThatReadsNothingShowsInTheMonitoring`. Expected to fail.
