# Repeated offers took memory without bound while a commit hung

Fixed.

**How it showed.** A server's commit was held, and a host offered one stored batch again and again. The heap grew by 30 MB for each 100,000 offers, and the host's budget allowed that many in 0.4 s.
A full disk holds a commit for as long as it stays full.

**Cause.** Since R46, a server tells its peers of each repeat once the record is synced. Those notes waited in a list that no room counted. No release had this.

**Fix.** At first, repeats were not noted beyond 4,096 records of a lane that waited for a commit. Since [parcels](../parcels.md), a repeat waits for no commit. It is echoed with the next group of votes, and counts in the backlog that makes carriers wait.

**Test.** `TestRepeatsThatWaitForACommitAreBoundedAndPushOutNoFirstCopy`.

**Found by** a review of R46.
