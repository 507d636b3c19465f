# One forged image crashes, stalls or exhausts the reader of all ten

Open in part. Up to three forged images can no longer stop a command.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** If more than three images never open, a command waits until it is interrupted. An image that stalls after opening is not named in the last line.

**What to do.** Interrupt it, and leave out the images that do not open.

**Shown by.** No marked test yet.

**How it showed.** An empty file `18446744073709551614.sst` in one catalogue made `rebuild`, `search` and `hosts` panic before any output. One record with the epoch 2³²−1 kept the command from ever ending. Many large files could use up its memory. None of these named the image.

**Cause.** All ten servers ran in the reader's process, which waited for each at its end. A store does not treat its own files as hostile. The loop in `boundsOfEpochs` wrapped at the highest epoch.

**Fix.** Each image has [a process of its own](../a-process-for-each-image.md), with a limit on its memory and on its time to open. One that dies or is late is a silent server, and the last line names it. The loop is mended too, and so is one like it in the importer. The bound of 2 GiB on an image's files is gone.

Two more ways came up in the change. A link in one image could lead to another's keys, so links may not leave an image. And two images with one stolen key stopped the command, so now both are left out.

**Cost.** Ten more processes. An honest image that is over twice as slow to open as the seventh, and over 30 s slower, is left out unless `--patience` is raised.

**Test.** `TestAnImageThatCrashesItsServerIsOnlyLeftOut`, `TestImagesThatDoNotOpenHoldUpNoAnswer`, `TestAKilledReaderLeavesNoProcess` and `TestNoImageSpeaksForAnotherServer` in `test/images`, and `TestTheHighestEpochCanBeLocated` in `internal/server/store`.

**Found by** an independent tester.
