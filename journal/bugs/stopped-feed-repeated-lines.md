# `tail --post` repeated lines after a clean end

Fixed.

**Found by** an independent tester.

**How it showed.** A receiver took two small bodies of one delivery, and then answered 503. After SIGTERM and a new start, it had 20,322 lines of 20,000. That breaks promise 135.

**Cause.** The cursor moved only when a whole delivery had been taken.

**Fix.** The poster says how many bytes were taken. Those may end within a batch, where no mark can stand. So the cursor also keeps, for each such life, the last entry and the findings that were taken beyond its mark.
The next run proves them again, and leaves them out.

**Cost.** A chunk keeps 48 bytes for each of its lines. The cursor has a new field, which earlier releases ignore.

**Test.** `TestAFeedThatIsStoppedWithinADeliveryRepeatsNothing`.
