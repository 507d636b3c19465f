# The wait for signed ends had distant honest servers doubted

Fixed.

**How it showed.** Nobody lied. Three servers were 240 ms away, and a run took one host at a time. Three near servers crashed late in the run, and every host after that was `incomplete`, although seven honest servers answered.

**Cause.** [The wait for signed ends](wait-for-signed-ends.md) was charged to the run's one standing, even for a server that is only distant. The doubt that followed also ended the wait for the statements that make seven.

**Fix.** Those waits have a standing of their own, which decides nothing but who is waited for for a signed end.

**Cost.** Liars can use both allowances, so this one is 20 s, and the two make a minute. A run with few jobs therefore stops hearing the signed ends of distant servers after 20 s of waiting, where it was 40 s.

**Test.** `TestDistantServersStillCountAfterThreeNearOnesCrash`, in `internal/investigate/gather`.

**Found by** someone whom this entry did not record when it was written.
