# Some results were still not synced, and a kill during the sync left hidden evidence

Fixed.

**Found by** a tester who attacked the fix for [results that a power cut emptied](results-lost-in-a-power-cut.md).

**How it showed.** `rebuild --evidence` exited 0, and ext4 was then shut down as in a power cut. The evidence was gone if its name was a link to a file that did not exist yet, or `/dev/fd/3` with a file behind it.
In a folder that may be written to but not read, it was left under a hidden name. And a rebuild that was killed during the sync left all the evidence, with its secrets, under such a name. That fix had made this moment as long as the sync.

**Cause.** What is written directly was never synced. A folder that cannot be opened was passed over. The file got its hidden name before the sync.

**Fix.** The contents are synced while the file has no name. A regular file that is written directly is synced, and so is its folder. For a folder that may not be read, the whole file system is synced.
A second sync of the file's contents was tried for that, and did not save its name.

`TestARebuildThatDiesLeavesNoEvidenceBehind` failed once for the hidden name, before this fix. A closed pipe can now no longer end the command in the moment for which that name exists. No test can aim at that moment.

**Cost.** In such a folder the command waits for all that others have written to that file system. That was not measured.

**Test.** `TestAResultGetsNoHiddenNameUntilItIsSynced`, `TestAResultBehindALinkToANewFileIsSynced` and `TestAResultInAFolderThatCannotBeReadIsSyncedOnceItHasItsName`. The cuts and the kill were repeated by hand.
