# A thief with many hosts can keep a distant server's signed end from being heard

Open.

**Found by** the developer who fixed [long runs](bug-long-run-misses-a-lost-tail.md).

**How it shows.** A thief leaves a badly signed last batch of each of about ten hosts on honest, distant servers. They list those ends and cannot back them, so a long run stops waiting for them.
If the seven near servers have lost a later host's tail, the run then misses the signed end that shows it, and can say `intact`. That takes more than three faults. A rebuild of that host alone hears it.

**Cause.** Each end that is listed and not backed counts against its server's 2.5 s. Without that bound, liars could take a round trip at every host.

**What is left to try.** A server could list only ends whose signatures it has checked, or a run could ask for all disputed ends of a list at once. Neither has been built.

**Test.** `TestAThiefCannotKeepADistantServersSignedEndFromBeingHeard` in `internal/investigate/gather` is expected to fail.
