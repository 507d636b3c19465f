# A missing log that came and was rotated between two looks lost lines

Fixed.

**How it showed.** A log was missing. While the emitter was paused it was made, written to, copied, truncated and compressed. Its lines were not in the stream, and the only note was `unreadable`.

**Cause.** Only a start compared the compressed files with what it knew of a missing log. A running follower moved its horizon past them when it opened the log. It also took an uncompressed copy for a file that had had the name, and sealed no `cut`. And if the log's folder was missing too, the first look that found it counted as the first start.

**Fix.** A follower whose log is missing seals `lost` for any new compressed file, before it opens another. A rotated file that is younger than the log gets `cut`. A first start without the folder takes a position from that moment.

**Cost.** None.

**Test.** `TestAMissingLogThatComesAndIsRotatedBetweenTwoLooksIsNoted`.

**Found by** a tester of the clients and connectors.
