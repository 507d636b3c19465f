# A start deletes a sound segment that was put back, because its damaged copy had been mended

Fixed.

**How it showed.** A segment was zeroed, and the server mended it into an empty one. The operator put the sound file back, and the next start deleted it. With six servers down, none of its entries could be rebuilt. The script for [a purge of a twin](purge-of-a-twin-after-a-failed-read.md) still failed for this, once that bug was fixed.

**Cause.** A start took every segment with a lower generation for the leftover of a crash.

**Fix.** Such a segment is kept, like one that the disk has failed to read. The store takes back what it lacks of it, and only then removes it.

**Cost.** After a crash in a merge, the old segments stay until their indexes have been compared.

**Test.** `TestASoundSegmentThatIsPutBackCountsAlthoughItsDamagedCopyWasMended` in `internal/server/store`.

**Found by** an independent tester.
