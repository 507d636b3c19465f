# A power cut could empty the evidence of a rebuild that had succeeded

Fixed.

**Found by** a tester of the operators' commands, who suspected it of `--out`.

**How it showed.** `rebuild --evidence F --report R` exited 0, and ext4 was then shut down as in a power cut. Both files were there afterwards, with no bytes. The runbook for a purge relies on such evidence.
A folder of `--out` that was written just before was whole: its hosts are synced before they count as done.

**Cause.** The files of `--evidence`, `--report` and `--apart` got their names without a sync.

**Fix.** Each is synced, then renamed, and then its folder is synced. Where the file system allows no sync, the result is kept as before. [Links, descriptors and folders that cannot be read](results-synced-too-late-or-not-at-all.md) took a second fix. What goes to standard output is the caller's to sync.

**Cost.** The command waits for its files to reach the disk. That was not measured.

**Test.** `TestAResultIsSyncedBeforeItGetsItsName`. The cut of a real ext4 was repeated by hand, and left both files with their bytes.
