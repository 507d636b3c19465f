# An image of a disk, with holes, is ready at once on another device

Fixed.

**How it showed.** By reading. The operator would take the next server out while this one lacks what the holes had.

**Cause.** The store reads a file again only if its time of change is new, and an image keeps that time.

**Fix.** What `durable` reports as a file's time of change now includes its device. A device is named by the serial numbers of the disks under it. One without is named by the boot and its attachment.
That has since been [replaced by the mounting](image-on-the-same-device.md), which covers every device. The serial numbers [now decide](../boots.md) whether a sample will do.

**Cost.** Each store is read once after this change, and again after a disk of its RAID is replaced. Where the kernel shows no serial number, as for Btrfs, ZFS and some virtual disks, it is read after each boot. It serves and writes meanwhile, but is not ready.

**Test.** `TestAFileInAnImageOnAnotherDeviceCountsAsChanged` in `internal/durable`, with made-up devices. No real image was tried.

**Found by** someone whom this entry did not record when it was written.
