# A revocation makes an honest host `damaged`

Fixed.

**How it showed.** The investigator's cluster file revoked a host that was still writing, and the servers did not have that file yet. A rebuild reported a gap, and the next one had the entries.

**Cause.** Every hole of a revoked life counted as a gap, on the ground that the life could save nothing more.

**Fix.** The rule is gone. A first attempt kept it for the case that seven statements name the investigator's file, but that is not sound either. One of the four honest servers among the seven may have
given its receipt before the order. With three liars and the three servers that lack the order, the host then saves the batch after the rebuild has called it lost. That attempt also let one liar choose the verdict.

**Cost.** What a revoked life never saved is an open end with its exact numbers, where it was a gap. Nothing that was saved is affected: the host's headers and receipts still make its loss a gap.

**Tests.** `TestARevocationThatNoServerHasMakesNoGap` and `TestARevocationMakesNoGapOfWhatWasNeverSaved`, in `rebuild`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
