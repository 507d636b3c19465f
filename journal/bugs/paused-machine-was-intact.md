# A window that ended in a pause of the machine, or in a misdated stop, was intact

Fixed.

**How it showed.** The threat model admitted it: a virtual machine that was paused with its clocks was not noticed, a stop could be dated up to 190 s late, and a clock that was steadily two minutes off moved a window's edges in silence.
`TestRangesOverManyEpochs` even demanded `intact` of a window that truly held 450 entries and returned one.

**Cause.** The stream had only a clock that an intruder can set, and one witnessed time a minute.

**Fix.** The emitter [seals its uptime and its latest save](../later-notes.md) (R38).

**Cost.** Every window of a busy host whose clock is over ten seconds ahead is open. So is one that ends in the last part of a run which ends in an outage, where 80 s of that were allowed before.

**Test.** `TestAWindowThatEndsInAPauseOfTheMachineIsOpen` and `TestAWindowThatEndsInAStopWhichIsDatedLateIsOpen` in `emitter`, and `TestBundlesWithLaterNotes` in `test/verifier`.

**Found by** a model that went through the faults which the documents excused.
