# A hold that has reached only three servers protects nothing

Open.

**Kind.** Saved entries can be lost.

**Effect.** Cuts that were signed before a legal hold can still delete what it covers, until seven servers have the hold. `publish` says so. Publish no cuts until it has reached seven.

**Breaks.** 46.

**Shown by.** `TestAHoldOnThreeServersKeepsItsEntries`.

**Found by** an independent tester.

**Evidence.** It was shown on the programs. A hold reached three servers, which went down. `expire publish` then ran with the older cluster file, and two held entries were gone for good.

**Cause.** Seven servers that never heard of a hold see just what they would without it, and promise 48 has them cut. Only [the warning](publish-is-silent-about-a-hold.md) has been mended.

**What is left to try.** No rule of the servers can help. But the authority knows of both orders. It could report a hold as placed only once it has seven servers' word that they have it.
