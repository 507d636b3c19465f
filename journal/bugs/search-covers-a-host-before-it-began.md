# A search called a host covered for hours before it began to record

Fixed.

**How it showed.** A host began to record seconds before the end of a window of six hours. A rebuild said so in its last line, but a search called the host "covered in full".

**Cause.** The search made its own list of blind spots from the findings. A late start is no finding, but only a reservation. So is a purge of epochs that the window does not reach.

**Fix.** `Report.Unseen`, in the protocol, says what a report does not cover, and has a finding for every reservation. The search only dates and lists those.

**Tests.** `TestEveryReservationOfARebuildIsABlindSpot`. `TestSearchSinceSomeTimeTellsAStoppedHostFromRunningOnes` had asserted the wrong answer.

**Found by** an independent tester.
