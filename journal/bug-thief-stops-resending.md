# One stolen host stops all resending through a relay

Open.

**How it shows.** An honest host's share waited for 20 s and was given up. The margin then rests on repair alone.

**Cause.** All hosts' resendings for a server share one queue and one window.

**What is left to try.** No fix has been built yet. Resendings should go on their stream's track.

**Test.** `TestOneStolenHostDoesNotHoldUpAnothersResending`. Expected to fail.
