# A mapped log can get a needless finding when its writer closes it

Open.

**Effect.** If a writer pads a log and cuts the padding off again, and the emitter has never seen a line come in its place, `cut` can be sealed although no line is missing.

**Kind.** A verdict can mislead, or say less than it could.

**Cause.** An append of `a` and `x`, of which `x` is zeroed and later cut off, shows the same files as a mapping that gets `a` before the next look and is later closed. To be silent [hid a loss](wiped-line-passes-for-padding.md), which is worse.

**Shown by.** `TestNULsThatAreCutOffAreNotedUnlessTheyWerePadding`, in its case `mapped-later`.

**Found by** the developer of the fix for that loss.
