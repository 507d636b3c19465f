# Tests of the inputs fail on an overloaded machine

Open.

**Effect.** With hundreds of waiting threads for each core, `TestEmitWithoutAQuorum` and `TestAnInputThatIsPushedBackIsNotRecording` can fail.

**Breaks.** No promise.

**Kind.** The tests can miss a bug, or fail by chance.

**How it showed.** Three of four runs of the first failed, and two of four of the second, at loads of up to 1,900.

**Found by** repeated runs of those tests.

**Cause.** An emitter with `--timeout 1s` gave up at its stop, and a starved follower said that it was late. Other runs waited a minute in vain.
An earlier exit of an idle emitter was not seen again. Its [likely cause](freeze-uses-up-the-timeout.md) is fixed.

**What is fixed.** The first test demanded that an emitter with `--timeout 1s` save its stop within that second. A pause of one of its seven servers brings about the same exit with 75.
The test now plays twice. With the usual timeout each stop must be clean. With one second an emitter may give up, but only after that second and with all its entries saved, and its next run must stop cleanly.
That would have let [an old bug](../early-bugs.md#emit-gave-up-with-nothing-to-save) pass. So `TestAShortTimeoutSitsAnOutageOutAndLetsAStopEndCleanly` demands the stop within one second, on a fake clock, and fails with that bug put back.
The late follower and the waits in vain are not traced. Both tests now have [cores of their own](../cores-of-their-own.md), so only other work on the machine can starve them.

**Shown by.** Those two tests, under such a load.
