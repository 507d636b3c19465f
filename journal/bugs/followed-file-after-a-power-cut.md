# After a power cut, the first lines of the next boot were skipped with no finding

Fixed.

**Found by** a tester of the clients and connectors.

**How it showed.** A followed log got three lines, which were read and saved. Its ext4 was then shut down without a flush, and after the next mount 30 lines were appended. On five of six hosts the first three of those were never read, and the crash was the only finding.

**Cause.** The position is synced and the log is not, so the log lost lines that the position counted. The start counted as many lines again, of which the last were new, and after a crash any offset in the same KiB fits.

**Fix.** A position says in which boot it was made. If a start finds one of another boot, and the file has been written to since, it seals `cut` and reads the file again from its start. A clean stop syncs the files and leaves the boot out, so an orderly reboot resumes exactly. In the same trial, with a new boot id, no line was missing on any host.

Syncing the log before each read would have made the position true by construction. It was not built, since every line would wait for the log's disk before it is sealed, and the log's name would go unwatched meanwhile.

**Cost.** After a power cut, or a kill and then a reboot, each log that has changed is repeated from its start, with a finding, even if it has lost nothing. So is one after a kill alone, if `/proc/sys/kernel/random/boot_id` is hidden from the emitter. A stop waits for one sync of each file, and counts as stuck if one takes fifteen seconds. If the log's disk hangs, the process cannot end until that sync returns, but it gives up its spool, and another can start. A position has nine more bytes, and an older program can read it only after a clean stop. A log on another machine that alone loses power is not covered.

**Test.** `TestAFollowedFileLosesNoLineToAPowerCut`.
