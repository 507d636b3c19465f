# One lost disk stops a crashed host

Fixed.

**How it showed.** A host saved on seven servers and was killed. Three of those went down, the other three servers came up, and one holder lost its `--disk`. The host then saved nothing, with seven honest servers up. If all ten had lost that disk, they refused for ever the batch that the host still had.

**Cause.** [The fix for disks that are away](rival-agreed-while-disks-are-away.md) put off every batch at a missing position until repair brought it. With under four holders in reach, only the host could bring it.

**Fix.** An index has the last fingerprint of each span, and each fingerprint covers the one before. The server remembers those links of the batches that it is offered at missing positions, and takes one from which they lead to the span's last.

A fingerprint leaves out the signature, so the server checks that too. Otherwise a thief could put a spoiled copy in the place of the saved one. One who had the keys before that batch was sealed can still offer a second valid signature, but only of the very same header and contents.

**Cost.** Such a batch takes one check of a signature. All but the last of a span are put off once. The links take under 20 MB.

**Test.** `TestAServerTakesAgainWhatTheIndexOfALostDiskVouchesFor` in `internal/server`.

**Found by** an independent tester.
