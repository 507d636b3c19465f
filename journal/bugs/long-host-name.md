# A host with a long name could not be rebuilt again

Fixed.

**How it showed.** A name of over 231 bytes ended every round that had to replace an earlier attempt.

**Cause.** The earlier attempt's name has a date added, and then was too long for a file.

**Fix.** The end of such a name gives way to a hash.

**Cost.** None.

**Tests.** `TestAHostWithALongNameCanBeRebuiltAgain`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
