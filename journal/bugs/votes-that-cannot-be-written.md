# A server that could not write its votes looked healthy

Fixed.

**Found by** an independent tester.

**How it showed.** The files of votes were made into folders on four servers. Writes stopped, and `status` gave a margin of 3.

**Cause.** The server kept trying, as it must on a full disk, and told only its log.

**Fix.** While the last write of votes has failed, the server counts in neither margin and fails `/readyz`. `status` gives the reason.

**Test.** `TestAServerThatCannotWriteItsVotesSaysSo` in `internal/server`.
