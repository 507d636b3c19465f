# A full disk under the keys ended a running emitter

Fixed.

**How it showed.** Another program filled the Btrfs that had a host's keys. At its next epoch `emit` exited with 1, at "erasing a used checkpoint key".

**Cause.** On a file system that copies on write, overwriting a file needs room. Any error of that write was final.

**Fix.** The emitter tries the same image of the key file again until there is room. Meanwhile it spools the epoch and does not send it, as R6 demands, so `/readyz` fails.
It does not move on to a later image, since that could tear one slot of the file while the other is still torn.

**Cost.** A used key stays on such a disk until there is room, as it did before.

**Test.** `TestAnEmitterOutwaitsADiskThatTakesNoChangeAtAll`.

**Found by** a review, and shown by an independent tester.
