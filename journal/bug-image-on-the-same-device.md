# An image with holes that is put back onto the same device is ready at once

Open.

**How it showed.** The store vouches for a segment with wrong bytes until the scrub reaches it, within 30 days. So it does for a remote object with the right length and wrong bytes.

**Cause.** Two histories look alike. In one the server was stopped and started. In the other an image with holes was written over its disk in between. Names, lengths, times of change and the device are the same, and only the blocks differ.

**What was tried.** An image on [another device](bug-image-on-another-device.md) is now noticed. This one would take a reading of the whole store at every start, and the server would not be ready for hours after each.

**Cost.** None.

**Test.** `TestAnImageWithHolesOnTheSameDeviceIsNotVouchedFor` in `internal/server/store`, expected to fail.
