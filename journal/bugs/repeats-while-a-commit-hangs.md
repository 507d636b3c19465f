# Repeated offers took memory without bound while a commit hung

Fixed.

**How it showed.** A server's commit was held, and a host offered one stored batch again and again. The heap grew by 30 MB for each 100,000 offers, and the host's budget allowed that many in 0.4 s.
A full disk holds a commit for as long as it stays full.

**Cause.** Since R46, a server tells its peers of each repeat once the record is synced. Those notes waited in a list that no room counted. No release had this.

**Fix.** Beyond 4,096 records of a lane that wait for a commit, repeats are not noted. A peer that needed one asks.

**Test.** `TestRepeatsThatWaitForACommitAreBoundedAndPushOutNoFirstCopy`.

**Found by** a review of R46.
