# Thirty stolen hosts may write as much as a whole fleet

Open.

**Kind.** Writes can stop.

**Effect.** The default allowance is 20 MiB a second, so thirty stolen hosts may add as much load as 40,000 honest ones bring, until they are revoked.

**Shown by.** `TestThirtyStolenHostsMayWriteFarLessThanAFleet`.

**Cause.** The default is made for the loudest honest host, and nothing bounds the sum of the allowances.

**Why it is not simply lowered.** An honest host that goes over its allowance has its datagrams refused, which is a loss, and the fleet's rates are very uneven. A lower default trades that against a threat which takes thirty thefts.

**What is left to try.** An overloaded server could hold back the hosts that are furthest above their own usual rate. The test only adds up the allowances, so such a fix needs one that plays the flood.

**What to do.** Give hosts no more than they need, with `allowance set`.
