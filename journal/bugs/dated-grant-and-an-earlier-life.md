# A grant with `--since` left every window of a host with an earlier life `incomplete`

Fixed.

**Found by** two independent testers.

**How it showed.** Five of five reinstalled hosts were `incomplete` in every window, and so were three whose only life had ended before the grant. The whole of each old life was `unavailable`. A full grant gave the same entries, and `intact`.

**Cause.** A window reads the last epoch of each earlier life, to see how that ended. The servers withheld its key shares, and an epoch that did not open counted as awaited, wherever it lay.

**Fix.** If all that is signed of a life claims a time before the grant and the window, it counts as a life without a sealed end. Its revocation or retirement then closes later windows, as for a crashed one. Both verifiers do so.

**Options that lost.** The last header says that the life stopped cleanly, but a thief can sign that for any position. To believe it would make a narrow grant more reassuring than a full one. Servers could open each life's last epoch, but that would give away entries from before the grant.

**Cost.** A life that has stopped cleanly, and was neither revoked nor retired, leaves the window `open` under such a grant.

**Tests.** `TestALifeThatEndedBeforeAGrantLeavesNoLaterWindowIncomplete`, and three cases of `TestTheVectorsOfAbsence`.
