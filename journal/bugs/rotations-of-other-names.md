# Dated, moved and Kubernetes rotations lost lines and gave false findings

Fixed.

**Found by** a trial with real programs, as an operator would use them.

**How it showed.** With `app-DATE.log`, `app.1.log`, a folder for old logs or a link into another folder, every rotation sealed `lost`. One during a stop lost lines that were still on the disk.

**Fix.** See [finding files by identity](../files-by-identity.md).

**Test.** `TestRotatedFilesAreFoundByWhatTheyAre`.
