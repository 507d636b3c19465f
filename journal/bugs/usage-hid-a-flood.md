# `usage` put a flood in one row with the honest epochs before it

Fixed.

**Found by** an independent tester.

**How it showed.** For a host that logs 400 entries a second, the row of the flood began at epoch 1. The help said to purge from there.

**Cause.** Rows went by the size of epochs. But an epoch ends once it is full, so the flood of a busy host makes its epochs shorter, and hardly larger.

**Fix.** A row also ends where the rate changes by a factor of four, and shows that rate. The epoch in which a flood begins can still join the row before, which errs towards keeping it.

**Cost.** The table has one more column.

**Test.** `TestTheFloodOfABusyHostBeginsARowOfItsOwn`.
