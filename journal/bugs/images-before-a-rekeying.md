# Images do not open once their servers have been re-keyed

Open in part. The images now open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** Once four or more servers have been re-keyed since they were imaged, the images are read without the later holds, revocations and purges. A warning says so, and a host that was purged since gets no verdict, but its entries are given.

**What to do.** Keep the cluster file from before the re-keying, and compare the warning with the later orders.

**Shown by.** `TestNoRekeyingLetsImagesPassOverALaterPurge`.

**How it showed.** The guide says to re-key the servers after imaging, and to get the cluster file from the authority. No image then opened, and the authority keeps no earlier file.

**Cause.** Images were read under the newest file that was known, in which none had a key.

**Fix.** Each image keeps the file that its server had. The given file yields to the newest of those if it would shut an image out and has no new orders, or would leave fewer than seven. That one yields in turn only if it would shut out more than three, as when servers were imaged and re-keyed one by one. So three forged images with long-replaced keys cannot bring back a file that the honest ones had left behind.

**A wrong first fix.** The given file yielded whenever it shut out one image. A tester re-keyed one server after a purge, and the images called the purged life `intact`. Where the file must still yield, no image now testifies about a host that was purged since.

**Cost.** In that case later holds and revocations are not applied, and a warning says so. Of ten images that were taken in turn with the re-keyings, seven are read.

**What was not chosen.** Accepting old keys under the new file. Evidence carries the file that its statements are checked under, so both verifiers would have had to accept replaced keys.

**Test.** `TestImagesOpenAfterTheirServersWereRekeyed` and `TestNoRekeyingLetsImagesPassOverALaterPurge` in `test/images`.

**Found by** an independent tester.
