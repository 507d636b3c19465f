# Earlier evidence under a grant with `--since` went from `incomplete` to `intact` or `absent`

Fixed.

**Found by** an independent tester.

**How it showed.** An earlier release rebuilt a reinstalled host under such a grant, and said `incomplete`. Both new verifiers called its evidence `intact`. Seven of a fleet's eighteen hosts changed their verdict.

**Cause.** [The rule for a life from before the grant](dated-grant-and-an-earlier-life.md) left no mark in evidence, so it also judged what was signed without it.

**Fix.** A rule that takes doubt away applies only to evidence that names it. Under a grant with a beginning, 4 is added to the last byte of the parameters. Both verifiers ask for that.

**The same mistake elsewhere.** A whole cut's note of a retirement counted even under a cluster file without registrars, where earlier releases saw none. It no longer does.

**Options that lost.** A mark for the new rules that add doubt would keep each old verdict, but a verifier would then repeat an `intact` that it knows to be unproven.

**Cost.** Earlier releases refuse new evidence that was made under such a grant.

**Tests.** `TestEarlierEvidenceOfALifeBeforeTheGrantStaysIncomplete`, and three cases of `TestTheVectorsOfAbsence`, which the Python verifier reads too.
