# A join took back a registrar's renewal in silence

Fixed.

**Found by** an independent tester.

**How it showed.** A registrar was renewed after the authority's backup. The restored authority signed something and joined. The registrar had its old end again, which had passed, so no host could be enrolled.

**Cause.** A join takes the stricter terms, since either branch may have tightened them on purpose. Its list of effects left registrars out.

**Fix.** The list has each registrar on which the branches differ, with its terms and the way to change them, and each revoked investigator. The runbook has a row for it.

**Cost.** None.

**Test.** `joined-registrars.txtar` in `test/operator`.
