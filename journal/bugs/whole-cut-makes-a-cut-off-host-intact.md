# A whole cut turns a cut-off host's recent window from open into intact

Fixed.

**Found by** an independent tester.

**How it showed.** In a cluster without registrars, a host was killed and cut off. Nine days later it sealed a line, which stayed in its spool, and it was then revoked and reinstalled. A window around that line was `open`.
After `expire sign --by-servers-dates` it was `intact`, and a search for the line exited with 0. That breaks promises 19 and 80. It is what remained of [an earlier bug](whole-cut-makes-a-killed-host-intact.md).

**Cause.** A rebuild counts a life that is cut whole as stopped from the cut's date. Servers consent to such a cut for any revoked life, however lately that was revoked. Only the authority's sighting kept the date after the revocation, and the flag left that out. So did the undated first sighting of an upgraded cluster, and a hold that backdates the cut.

**Fix.** The invariant is that a whole cut's date is one by which the life was over. As the last step of every plan, a life that is purged, or has neither a clean stop nor a retirement, keeps its last epoch, unless a dated sighting from before the cut's date shows it revoked.

The first version of the fix trusted every retirement and purge. The tester's second script showed that to be wrong: a hold dates the cut back to before them. A retirement now counts only if it is as old as the cut's final date.
The second version still trusted a purge's date. Another tester published a purge two days after it was signed, and a line that was saved in between came out `intact`, since [an old whole cut now excuses a purge](purge-spoils-the-fleet-for-ever.md). So a purged life always needs the sighting.

The rebuild could instead have doubted each such cut until another life's receipts excuse it. That would also reach cuts that are signed already. But it changes both verifiers, and it would leave every host that was ever killed and revoked by its key `open` for good, since a cut names no key.

**Cost.** Such a life keeps one epoch for up to a retention longer. A cut that an earlier release has signed with that flag cannot be told from a sound one, so the changelog says what it may hide.

**Tests.** `TestALifeIsCutWholeOnlyIfItIsShownToHaveBeenOverByTheDate` and `TestOnlyARetirementAsOldAsTheCutStandsInForASighting` in `internal/protocol/expiry`.
