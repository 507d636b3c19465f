# An image with holes that is put back onto the same device is ready at once

Fixed.

**How it showed.** The store vouched for a segment with wrong bytes until the scrub reached it, within 30 days. The operator would take the next server out meanwhile.

**Cause.** Two histories look alike. In one the machine was stopped and started. In the other an image with holes was written over its disk in between. Names, lengths, times of change and the device are the same, and only the blocks differ.

**Fix.** So the store reads its blocks in both. An image comes into use only by being mounted, and what `durable` reports as a file's time of change now includes the boot and the mounting.
That replaces the [naming of devices](image-on-another-device.md) by serial numbers. A restart of the server alone still reads nothing.

**Cost.** After each boot a server reads its whole local store, about 20 minutes for each terabyte at 800 MB a second. It serves, writes and testifies meanwhile, but `status` does not call it ready,
and a segment moves to the remote store only once it has been read. On a file system other than ext4 and XFS that is so after each start.

**Since then.** That cost was 17 days for a full server. A disk that keeps its serial number is now [sampled after a boot](../boots.md), and read whole only if it is small or a sample shows damage.

**What is not covered.** Wrong bytes that appear under a mounted file system, as when a machine is resumed with its memory from a damaged snapshot, and a remote object with the right length and wrong bytes.
Those cannot be told from rot, and are found by a read or by the scrub.

**Test.** `TestAFileInAnImageOnTheSameDeviceCountsAsChanged` in `internal/durable`, on a made-up machine, and `TestAnImageWithHolesOnTheSameDeviceIsNotVouchedFor` in `internal/server/store`.
The latter used to write its image under a mounted disk, and now boots a made-up machine in between.
On a real ext4 image, mounting it anew did give its folder in `/sys/fs` a new inode number.
