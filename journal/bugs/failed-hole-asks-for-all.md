# A failed fetch of a hole asked for the whole epoch

Fixed.

**How it showed.** A server lacked one batch of a hundred, and its peers were slow. It answered by asking them for all hundred.

**Cause.** Repair fetches an epoch whole if filling its holes has not proven it, and did not ask why that had failed.

**Fix.** It stops if four peers have not answered, since one of those is honest. The epoch stays in doubt, and is tried again.

**Cost.** None.

**Test.** `TestAFailedFetchOfAHoleDoesNotAskForTheWholeEpoch`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
