# A frozen host's unsaved tail is `incomplete` while a server catches up

Limit. It is [that of a dead host's tail](unsaved-batch-is-incomplete.md), and breaks promise 21.

**How it showed.** In the scenario `frozen` of `make promises`, with seed 2711, hosts were paused in the middle of a save, and three disks were then wiped. Six seconds later a rebuild found nine servers ready and one catching up.
It called the entries 2087 to 2124 `unavailable`. They lay at the end of the stream, and nobody lied.

**Cause.** A batch is awaited if its holders make four with the servers whose denial does not count. That of a server which is catching up does not (R24).

**Why no rule can tell.** Three servers have the batch, six deny it, and one is catching up and lacks it.

1. The batch never reached seven servers. Promise 21 demanded `open`.
2. It was saved on the three, on the one that has since lost it, and on three liars. Promise 38 demands `incomplete`, since a confirmed entry is missing while a server has yet to catch up.

A rebuild hears nothing from the host, so it cannot tell a frozen one from a dead one either.

**What was considered.** The second history has four faults. So a rebuild could count the denial of a server that is catching up, and be right within the margin. That was not built.
It lets a server with an empty disk answer before it has caught up, and would call a real loss `open` just when the margin is gone. The present answer errs on the safe side, and ends when the server is ready.

**The honest answer** is `incomplete`.

**Test.** `TestAnUnsavedTailIsAwaitedOnlyWhileAServerCatchesUp`.
