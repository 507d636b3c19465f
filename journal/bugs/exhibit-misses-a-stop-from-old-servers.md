# An exhibit did not warn of a `stop` that old servers had forgotten

Fixed.

**Found by** an independent tester, who checked [the first fix](stop-order-is-not-a-revocation-everywhere.md).

**How it showed.** The authority ended a life with `stop`, and an expiry followed while the servers were of 93b3c97c. An exhibit of that life then said nothing of it, even on ten new servers.

**Cause.** Those servers keep no list of stops. An expiry puts a retirement in the order's place, which looks like that of any host that was shut down. An exhibit took only orders to stop.

**Fix.** An exhibit carries whichever order has ended each of its lives, and a stop if there is one. Both verifiers name a life that has only a retirement under `lives_retired`, and say that the order does not tell why it was given.
That is true of both histories. We had first held that to name every retirement would be a false alarm. It is one only if the exhibit calls it a revocation.

**The option that lost.** The authority could give its stops again, as a step of the upgrade. But it keeps no record of them.

**Cost.** Earlier releases refuse an exhibit of a retired life. Each exhibit asks for the servers' whole list of orders, which by arithmetic is 7 MB a server if 400 lives end each day.

**Tests.** `TestAnExhibitNamesTheOrderThatEndedItsLifeWhateverItsKind`, and two cases of `exhibits.json`.
