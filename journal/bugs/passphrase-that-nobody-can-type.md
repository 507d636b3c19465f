# A passphrase file can set a passphrase that nobody can type

Fixed.

**Found by** an independent tester.

**How it showed.** A file in Windows-1252, with decomposed accents, or with the space that cmd's `echo` adds set a passphrase which the typed words did not match. Once that file was destroyed, the authority's key was lost.

**Cause.** The message asked for UTF-8, and nothing checked it.

**Fix.** A new passphrase is refused unless it is UTF-8 in the composed form, with no space at either end and no invisible character. We do not mend it in silence, since `age` itself has to be able to open the file with what the user believes it to be. An existing passphrase is read as before.

**Cost.** A script that sets such a passphrase now fails.

**Tests.** `passphrase.txtar`.
