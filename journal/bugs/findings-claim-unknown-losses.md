# Findings claimed losses that nobody could know of

Fixed.

**How it showed.** `printf text | emit` gave a finding that entries "were dropped", with a count of 1, although its only entry was whole. The findings `lost` and `cut` said flatly that an input was removed or truncated, also where the emitter only could not rule that out.

**Cause.** The note for a last line without a newline counted that line as dropped, and each trouble had one wording.

**Fix.** That note has no count. A `dropped` finding without a count says that an entry may be incomplete, repeated or dropped. `lost` and `cut` say what may have happened.

**Options that lost.** Without the note, [half a line of a killed writer](half-a-line-of-a-killed-writer.md) would pass for whole: `printf 'paid 10'` puts the same bytes into a pipe as a writer that dies within `paid 1000`.
A note only where the length is a multiple of 4 KiB would miss every writer with another buffer, or none.

**Test.** `TestTheEndOfAnInputLosesNothingUnseen`, in its case `killed-writer`.

**Found by** a review.
