# A host that had only been frozen could be `intact`

Fixed.

**How it showed.** With seed 95213, at e34ad817, a host was frozen for 35 s. A `rebuild --all` began 0.6 s before the thaw, and took 2.9 s. It said that the host had stopped at the time of the freeze.

**Wrong guess.** We filed it as lasting for a moment. A review then froze 24 emitters, and killed each 1 to 66 ms after its thaw. Five were `intact` for good, although they had crashed.

**Cause.** R25 sealed the same stop for "I was not recording" and for "I have ended". Only what followed told them apart, and that need never be saved.

**Fix.** The side that knows says so. The stop for a freeze has a later note of kind 10, and a rebuild leaves a life that ends in it `open`. That makes its header troubled, and a run's
last stop never is, since notes of trouble now go into a batch before it. So `audit`, `hosts` and `watch` need no key to tell: they all go by `Header.EndsRun`.

| Option | Why not |
|---|---|
| The note alone | The three commands that read only headers would still have seen an end. |
| A fourth value of `end` | Earlier servers refuse such a header, and earlier investigators would call the stream damaged. |
| Sealing a freeze as a turn | Earlier investigators would no longer report the freeze at all. |
| Sending the stop only after the next checkpoint is saved | A rebuild can hear of the stop from one server after it has heard all others. |

**Cost.** A run that ends with trouble to report seals one more batch. An audit reports a freeze as `source` too, as it does a pause. A last stop into which an earlier release put a note
of trouble is `open` in an audit and `silent` to `hosts` and `watch`, while a rebuild still calls it `intact`. At first those two called it `running`, which an independent tester of this fix showed with an emitter of 93b3c97c. What an earlier release sealed for a freeze has the same bytes as its last stop, so no reader can tell those apart.

**Test.** `TestOnlyTheLastStopOfARunSaysThatItHasEnded` in `emitter`, `TestNoCommandTakesTheStopForAFreezeForAnEnd` in `test/attack`, and `TestBundlesWithLaterNotes` for the second verifier. The promise check no longer excuses a frozen host.

**Found by** the promise check.
