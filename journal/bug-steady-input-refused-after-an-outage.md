# A steady input's datagrams are refused while an outage's backlog is saved

Open.

**How it showed.** One of four inputs brought 256 KiB a second before, during and after an outage of a minute. The servers then saved three times that, and the input was held back for 15 s, with most of the buffer free. Its datagrams are refused meanwhile, and counted.

**Cause.** While a backlog is too long, each input gets an equal share of half the rate at which it is saved, or 128 KiB a second. An input's habit counts only during the outage.

**What is left to try.** An input could keep its habit's rate for as long as the backlog shrinks. A flood that has become a habit would then delay the other inputs for longer. That has not been tried.

**Test.** `TestASteadyInputIsNotRefusedWhileABacklogIsSaved` in `internal/host/batching` is expected to fail.
