# An upload with an @ in its name was removed unread, with no finding

Fixed.

**How it showed.** `remote-CN=web,EMAIL=ops@karst.example.journal` got three records in a stop, and was removed. Nothing said so.

**Cause.** Any @ passed for a rotation, so the series counted as closed.

**Fix.** An upload counts as rotated only with the whole ending that systemd gives it. A series that an earlier release has closed is opened again if it has a file in use.

**Test.** `TestAnUploadIsInUseWhateverItsName` and `TestAnUploadThatWasTakenForRotatedIsInUseAgain`.

**Found by** an independent tester.
