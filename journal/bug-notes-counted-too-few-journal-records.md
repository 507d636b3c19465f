# Once, the notes counted 38 of 40 journal records that a test had removed

Open.

**Found by** the test `many-gaps`, under the race detector.

**How it showed.** That case of `TestInputsWithARealJournald` failed once. It did not fail in 120 further runs without the race detector.

**Cause.** It was not reproduced. By reading, the likeliest is that the test killed the emitter as soon as a rebuild showed the last entry, while an earlier batch with one note was still on its way.
The test now waits until all is saved, and checks that it has removed all 40 records. Its demands are the same. If it fails again, suspect the emitter.
