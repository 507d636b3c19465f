# A run that failed replaced earlier results, or left secrets in a hidden file

Fixed.

**How it showed.** A `verify` that failed put an empty `--apart` file over the whole one of an earlier run. `rebuild --evidence F | head` died of SIGPIPE,
and left the epochs' secrets in `.F.123`.

**Cause.** The file was given its name in the arguments of `cmp.Or`, which are all evaluated. And only a deferred call removed the hidden file.

**Fix.** A result is named only after all else has succeeded. Until then it has no name at all (`O_TMPFILE`), so no signal can leave it behind. Where the
file system cannot do that, it has a hidden name and SIGPIPE is ignored; SIGKILL can still leave it there. A link to a file is treated as that file.

**Cost.** None.

**Tests.** `TestARunThatFailsLeavesTheEntriesApartAlone`, `TestARebuildThatDiesLeavesNoEvidenceBehind` and `TestAResultReplacesALinkedFileOnlyOnceItIsWhole`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
