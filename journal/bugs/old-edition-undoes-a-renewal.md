# Installing an older edition of an enrollment undid its renewal

Fixed.

**Found by** an independent tester, by reading.

**How it showed.** `install` and `setup host` took whichever edition they were given. A repeat with an old file gave the host its earlier end again.

**Cause.** Nothing compared the two ends.

**Fix.** An edition never replaces one with a later end. Servers already go by the latest end that they were shown.
Our first rule also kept an enrollment that has no end, so no life could be given one afterwards. Two tests of renewal in `emitter` caught that.

**Cost.** To end a life sooner than its enrollment says, it has to be revoked.

**Test.** `TestAnOlderEditionDoesNotUndoARenewal` in `internal/identity`.
