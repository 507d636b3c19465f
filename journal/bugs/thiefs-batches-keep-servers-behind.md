# A thief's unsigned batches keep servers behind

Fixed.

**Found by** the `restart` probe of `siege-of-relays.json`: once, a restarted server was ready, and still 48 entries behind after 16 s.

**How it shows.** While stolen hosts write batches that have good tickets and no signature, servers count about one entry as behind for each of those hosts. Nothing is lost. But a wait for a server
to be behind in nothing can fail, and a restarted one can stay `catching-up` for over 16 s. That breaks promise 42, as the check reads it.

The siege was played twice on four crowded cores, with 50 hosts, 1,500 entries a second, and 3,000 connections and 25 MB/s of attack. The servers were built to log each second which streams they were behind in.
The probe failed both times. Within four seconds the restarted server was behind on no honest host. It was then `catching-up` until the probe ended, on the 14 hosts of the attack `tiny-batches`.
The logs of the six others were read for the first run. They were behind only on stolen hosts, nearly always on those of `tiny-batches` or `fragments`. Three lighter sieges passed the probe. The siege was not repeated at its full size.

**Cause.** There are two.

1. Servers take a batch on its ticket (R10), but repair must check its signature (R15). A thief gives some servers thousands of unsigned batches in an epoch, and the others have to fetch, decode and check each one
   to learn that it is junk. Repair gets only the processor time that is to spare (R17). In three stack dumps of the restarted server, its fetches were checking signatures or waiting for their turn, and none waited for a peer.
   A server is not ready until it has tried each such stream once (R24).
2. An epoch counts as behind until it has been tried, and a stream whose pass has failed rests for up to a minute. So a thief who keeps adding epochs nearly always has one that is not yet tried, however fast repair is.
   The test shows this one alone: with one new epoch each second, a server is behind for 52 s on end.

**Fix.** Agreement removed the first cause for marked epochs, whose batches repair takes without a check of their signatures. For the second, a stream that rests after a failed pass now gets a pass
over its new epochs alone, after 4 s. That pass proves nothing to be junk, so the margin is judged as before. The epochs that have failed wait out their rest, so a thief gains one more fetch of each epoch.
The siege was not repeated.

**Limits.** The thief's own stream stays unsettled for as long as he writes, since any new epoch may hold a batch that the true host has saved. Revoke the host.

**Test.** `TestAThiefsFragmentsCannotKeepAServerBehind` in `internal/protocol/catchup`.
