# An image with holes that is put back onto the same device is ready at once

Fixed.

**What it did.** After an image with a few holes is put back onto its own disk, a server counts towards the margin on the strength of samples, unless it is started with `--verify-all`.

**How it showed.** The store vouched for a segment with wrong bytes until the scrub reached it, within 30 days. The operator would take the next server out meanwhile.

**Cause.** Two histories look alike. In one the machine was stopped and started. In the other an image with holes was written over its disk in between. Names, lengths, times of change and the device are the same, and only the blocks differ.

**Fix.** So the store reads its blocks in both. An image comes into use only by being mounted, and what `durable` reports as a file's time of change now includes the boot and the mounting.
That replaces the [naming of devices](image-on-another-device.md) by serial numbers. A restart of the server alone still reads nothing.

**Cost.** After each boot a server reads its whole local store, about 20 minutes for each terabyte at 800 MB a second. It serves, writes and testifies meanwhile, but `status` does not call it ready,
and a segment moves to the remote store only once it has been read. On a file system other than ext4 and XFS that is so after each start.

**Since then.** That cost was 17 days for a full server. A disk that keeps its serial number is now [sampled after a boot](../boots.md), and read whole only if it is small or a sample shows damage.

**Open again.** An independent tester showed that the samples bring the bug back: a server with 4 KiB of zeros in 402 MiB had the full margin.
The runbook now has `--verify-all` in the place of `chown -R`. That order is kept in the catalogue, and the margin waits for it. `status` and a metric say how long the least recently read bytes have gone unread.
That figure goes by each scrub's last whole pass, so it can be one pass too low for a segment that has moved meanwhile.

Neither is a fix. A whole one is possible: keep a server out of the margin after every boot until it has read everything. A disk of 24 TB takes 44 hours at 150 MB/s.
So rebooting ten servers in turn would take 18 days, and a power cut in the largest site would raise a false alarm for two. We did not pay that. So this is open by choice, and the two histories are no proof against a fix. No second review has judged them.

**What is not covered.** Wrong bytes that appear under a mounted file system, as when a machine is resumed with its memory from a damaged snapshot, and a remote object with the right length and wrong bytes.
Those cannot be told from rot, and are found by a read or by the scrub.

**Test.** `TestAFileInAnImageOnTheSameDeviceCountsAsChanged` in `internal/durable`, on a made-up machine, and `TestAnImageWithHolesOnTheSameDeviceIsNotVouchedFor` in `internal/server/store`.
The latter used to write its image under a mounted disk, and now boots a made-up machine in between.
On a real ext4 image, mounting it anew did give its folder in `/sys/fs` a new inode number.

**The last fix.** The cost that we would not pay came of having only "counts" and "at risk". With [three standings](../three-standings.md), samples make a server ready, and only a whole reading makes it confirmed.
That reading follows the samples at once, and a restart keeps its progress. Rebooting ten servers in turn waits only for samples, and a power cut gives "cannot be confirmed", which is true.
Each boot costs one reading of all disks, and segments move only once they are read. `TestOneWrongByteIsFoundInALargeImageOnTheSameDevice` shows it.
