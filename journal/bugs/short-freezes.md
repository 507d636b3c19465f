# Freezes of under two seconds could be repeated unseen

Fixed.

**How it showed.** An emitter was stopped forty times for 0.9 s, 20 ms apart. The rebuild said `intact`, with no finding.

**Cause.** An idle emitter looked at its clock once a second, and counted no stall that was shorter than another second.

**Fix.** It looks four times a second, and keeps a second sum, of all its lateness. Of that it forgives a third of the time that passes, so that a machine which is merely busy raises no alarm. At ten seconds each further stall is sealed as a stop.

**Cost.** An idle emitter wakes three more times a second. An honest one that gets no processor for most of half a minute now has `stopped` findings, which are true. Freezes of under 0.375 s can still be repeated unseen, and so can those of up to 1.25 s with pauses between them: each delays an entry by no more than that.

**Test.** `TestFreezesOfUnderASecondAddUp` and `TestWhichStallsAreSealed`, which asserted that gaps of 1.9 s were never sealed.

**Found by** someone whom this entry did not record when it was written.
