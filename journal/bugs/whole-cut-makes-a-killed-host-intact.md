# Expiry turns a killed host's later windows from open into intact

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** Without registrars, a window after a killed and revoked host's whole cut is `intact`. In any cluster, its stop gets the cut's date.

**Breaks.** 19, 26.

**Shown by.** `TestExpiryLeavesAKilledHostsLaterWindowOpen`.

**Found by** an independent tester.

**Cause.** By reading, `endAtWholeCut` takes the cut for a stop at its date.

**What is left to try.** Say "since before", and keep a window without an end `open` if no life recorded in it.
