# An exhibit does not warn of a `stop` that old servers have forgotten

Open. It is fixed while they still have the order.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If the authority ended a life with `stop`, and an expiry followed while the servers were of 93b3c97c, an exhibit of that life does not say that it is revoked. Also revoke such a life with `revoke host --life`, and give the exhibit's reader the new cluster file.

**Shown by.** `TestAnExhibitWarnsOfAStopThatOldServersWereGiven`.

**Found by** an independent tester, who checked [the first fix](stop-order-is-not-a-revocation-everywhere.md).

**How it showed.** With servers of 93b3c97c, neither `exhibit` nor a verifier warned. If an expiry came before their upgrade, none did on ten new servers either.

**Cause.** Those servers keep no list of stops, and their refusal of the question counted as an empty list. An expiry puts a retirement in the order's place, which looks like that of any host that was shut down.

**What is fixed.** If a server does not know the question, `exhibit` also asks for the orders in force.

**What is left to try.** After the expiry no server has the order, so it would have to come from the authority's side again, as a step of the upgrade. That was not built.
To warn of every retirement would be a false alarm for each host that a registrar has retired.
