# A frame of echoes had a second encoding

Fixed.

**How it showed.** `FuzzFrames` found a `Runs` frame that decoded, and was encoded again as other bytes. Both meant the same, and no such frame is signed, so we know of no harm.

**Cause.** A flag could announce a part that was empty, such as a load of zero. Reading the decoder showed one more way: consecutive numbers of stored records could come as two ranges.

**Fix.** The decoder refuses both. No release has ever sent either.

**Test.** `FuzzFrames`, in `internal/wire`, has the five cases as seeds.

**Found by** `FuzzFrames`.
