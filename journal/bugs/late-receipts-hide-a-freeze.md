# Receipts from after a freeze can hide it behind a fast clock

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** An intruder who cuts a host off, puts its clock ahead and fills half its buffer can then freeze the emitter until that time has come. A window that ends in the freeze can be `intact`.

**Shown by.** `TestReceiptsFromAfterAFreezeDoNotHideIt`.

**Found by** a tester who attacked the fix for [a fast clock before the first receipts](fast-clock-before-the-first-receipts.md).

**How it shows.** An intruder cuts a host off, puts its clock 130 s ahead, and logs 140 MiB, which is over half of the default buffer. A minute later he freezes the emitter, and wakes it with the network back once the time that it last claimed has come.
A rebuild and an audit of a window in the freeze were `intact`, with no finding, in four runs of four. That was on separate programs at default settings, whose emitter was built with a clock that can be set. He needs no key.
With little in the buffer such a window was `open`. No saved entry is lost or changed.

**Cause.** A run counts as lasting until shortly after the last receipts that it carries (R25). While room is short, an epoch without entries is left open, even after a freeze.
So receipts that come after the waking are sealed before the stop that stands for the freeze, or in its batch, and vouch for the time in which the emitter stood still.

**What was tried.** A rebuild was built in which a batch vouches for no later time than it claims. That gave `open` if the clock was put right before the waking. It still gave `intact` if the clock was put right three seconds after it, so it was left out.

**What is left to try.** The emitter could keep the receipts that come after a freeze for the epoch that follows its stop. It has to tell them from those that came before, or honest freezes would open earlier windows,
and entries that wait for them (R11) must not wait for ever while there is no room for that epoch. This was not built, for lack of time to test it.

**Test.** `TestReceiptsFromAfterAFreezeDoNotHideIt` in `emitter`, marked as expected to fail. It holds up the search for freezes, in place of filling the buffer.

**In detail.** A fast clock can hide a freeze of the emitter, if [receipts from after it](late-receipts-hide-a-freeze.md) are sealed before its stop. A window that ends in the freeze is then `intact`.
