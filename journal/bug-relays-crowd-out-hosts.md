# Hostile relays can take the servers' room for hosts

Open.

**How it shows.** Six relays with 14 connections to each of four servers kept the only host from saving anything.

**Cause.** A relay's weight is so high that it is never evicted for a host.

**What is left to try.** No fix has been built yet. Relays need a pool of their own, as peers have.

**Test.** `TestHostileRelaysCannotTakeTheRoomOfHostsThatGoDirect`. Expected to fail.
