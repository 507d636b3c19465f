# Whoever has the week's file can stop a host that has come back

Open. It is what remains after [the fix of `expire publish`](expiry-stops-a-returned-host.md).

**Kind.** Writes can stop.

**Effect.** If a retired host comes back after `expire ask`, the week's file still has the order that stops it. `expire publish` leaves that out, but an intruder who has the file can hand it in, and so does an earlier release.

**Breaks.** 117.

**Shown by.** `TestNobodyCanStopAHostWithAnOrderThatItHasRefuted`.

**Found by** a review of that fix.

**Cause.** An order proves itself, and a server obeys it even if it holds a later epoch.

**What is left to try.** A server could take a refuted order only once four peers show it, as it does a contested cut. It must still take one for a life that was stopped, of which it may have lost the first order, and one that only an unsaved checkpoint refutes. So an order would have to say whether it came from a notice, which changes its format.
