# Four servers that know what they lack are only called unconfirmed

Fixed.

**Found by** an independent tester, before any release had it.

**How it showed.** Four servers had lost their old keys. `status` said "at best the margin is 3" and only a warning fired, where 42feac1f said AT RISK.
It said the same of four servers whose repair failed, although their hosts' later headers proved that what they lacked was saved.

**Cause.** A lost key counted only as a doubt, like the search for such epochs after a start. And the search for proven holes waited until repair was level, which it then never was.

**Fix.** A server's account has two more facts, and each makes it `lacking`. It has lost the key to an epoch that it holds, or that four peers have served alike to its repair.
Or repair has failed, and its own records prove a hole saved. The second counts once it has not been level for two minutes, as fetching does.

**Cost.** The account is two bytes longer while either holds, and a `status` of 42feac1f then calls that server unreachable. `lost_runs` could have carried both, but it tells the operator that entries are gone for good.
A server that can fetch nothing and holds no later header stays unconfirmed, since [an unsaved batch looks the same](liars-keep-servers-unsettled.md).

**Tests.** `TestAServerKnowsThatItLacksTheKeyToAStoredEpoch` in `internal/server`, `TestServersThatCannotFetchWhatItsHostCallsSavedKnowThatTheyLackIt` in `test/attack`, and `lost-server-keys.txtar`.
