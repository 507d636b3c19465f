# A followed file's position had two encodings

Fixed.

**Found by** `FuzzSmallDecoders`, within 7,000 inputs.

**How it showed.** A position with a further byte of zero was accepted, and did not encode to what it was decoded from. No emitter writes such a position, so nothing was lost. But `make fuzz` failed.

**Cause.** [A later flag](position-spooled-before-its-note.md) is written only while it is set, and was read whatever its value.

**Fix.** The byte has to be set if it is there.

**Cost.** None.

**Test.** `TestAPositionHasOnlyOneEncoding` in `internal/host/input`.
