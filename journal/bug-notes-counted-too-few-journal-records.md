# Once, the notes counted 38 of 40 journal records that a test had removed

Open.

**Found by** the test `many-gaps`, under the race detector.

**How it showed.** That case of `TestInputsWithARealJournald` failed once. It did not fail in 120 further runs without the race detector.

**Cause.** It is not known. Either the emitter missed a gap, or the test had not removed all 40: it took for granted that they were in one file. The test now removes that user's rotated files too,
and checks what is left before it starts the emitter. Its demands are the same, so another failure will show which it is.
