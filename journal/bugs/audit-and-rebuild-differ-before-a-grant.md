# A host that stopped before a grant's beginning is `open` to a rebuild, and `unbroken` to an audit

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** Under a grant with `--since`, a rebuild calls a host `open` that had stopped cleanly before then, while an audit calls it `unbroken`.

**What to do.** Retire the host, or ask for an earlier grant.

**Shown by.** `TestAuditsUnderALateAndNarrowGrant` in `test/operator`.

**Found by** an independent tester.

**Cause.** An audit goes by the signed headers, which show the stop, and gives the answer that it gives under any grant. A rebuild believes a stop only once it has opened it, and this grant opens nothing of that epoch (R40).

**What is left to try.** No fix has been tried, since each of those weighed costs more. A rebuild that believed the header would claim what it has not proven. An audit that did not would raise an alarm for every stopped host.
Servers could open a life's last epoch for such a grant, but that discloses entries from before it.
