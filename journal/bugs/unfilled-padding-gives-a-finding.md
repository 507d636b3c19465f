# A mapped log can get a needless finding when its writer closes it

Limit. Padding that comes in a stop gives a finding, since a wiped line leaves the same bytes, and [a start needs a proof](../continuity.md). Padding that comes while the emitter runs, or that is cut off, gives none.

**Test.** `TestNULsThatAreCutOffGetTheSameAnswerWhateverTheyWere`.

**What it did at 42feac1f.** If a writer pads a log and cuts the padding off again, and the emitter has never seen a line come in its place, `cut` can be sealed although no line is missing.

**Cause.** An append of `a` and `x`, of which `x` is zeroed and later cut off, shows the same files as a mapping that gets `a` before the next look and is later closed. To be silent [hid a loss](wiped-line-passes-for-padding.md), which is worse.

**Found by** the developer of the fix for that loss.
