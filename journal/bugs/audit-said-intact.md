# An audit said intact of entries that it had not opened

Fixed.

**How it showed.** An audit reads signed headers. A batch whose entries a thief had spoiled passed it, and a rebuild of the same period said `damaged`.

**Cause.** Both commands used one word for their best verdict.

**Fix.** An audit's best is `unbroken`. Its exit code stays 0, since a weekly job should pass on a healthy fleet. Opening every entry was no option: that is a rebuild.

**Cost.** A program that compares the word has to change, as the changelog says.

**Test.** `TestAnAuditFindsWhatOnlyHeadersShow` in `rebuild`.

**Found by** a model that went through the faults which the documents excused.
