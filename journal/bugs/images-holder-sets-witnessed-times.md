# The holder of images can set any witnessed time

Limit. It is fixed for each epoch that has sealed its own receipts. For any other, nothing in the evidence can refute the holder.

**How it showed.** With seven images' keys, the tester put new borrowed receipts into the evidence and signed it again. Both verifiers wrote a `witnessed` time a day ahead, and said `intact`, although the host had sealed the true receipts in the same epoch.

**Cause.** Borrowed receipts were tried first. Any seven servers may lie about a time, but this signer always has their keys.

**Fix.** If an epoch's own notes save it, borrowed receipts come last, in both verifiers. A rebuild never borrows for such an epoch, so no honest evidence changes.

An epoch that ends before its receipts are in has only borrowed ones, and the note that has them may lie outside the evidence. Nothing in the evidence can refute those times, so both verifiers and the report say that they are the holder's word.

**Cost.** Seven more signatures for such evidence.

**Test.** `TestTheHolderOfImagesCannotMoveATimeThatTheHostHasSealed` in `test/images`.

**Found by** an independent tester.
