# Servers forget what a short object had, and claim a full margin

Fixed.

**How it showed.** The newest object had half its length on all ten servers, as after a copy that was cut off. All ten said `ready`, and `status --wait` succeeded. A rebuild gave 1,000 of 2,000 confirmed entries, as `open`.

**Cause.** The mend rewrote the object's front, and dropped the indexes of the rest. Nothing was awaited any longer.

**Fix.** No rewrite replaces a segment whose object is short while anything of it is awaited. Expiry and purges could drop those indexes in the same way, so the check is in the merge that all three use. [Damage within an object of full length](damaged-blocks-are-forgotten.md) is another matter.

**Cost.** What has expired in such an object is erased only once the rest is repaired or has expired.

**Test.** `TestWhatAShortObjectLacksIsAwaitedUntilItsCopyEnds` and `TestAShortObjectGoesOnceItIsRepaired` in `internal/server/store`.

**Found by** an independent tester.
