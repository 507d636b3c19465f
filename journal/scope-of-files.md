# The scope of files: say what was seen, and state when nobody looked

**Part.** Doubting.

**Subject.** Gaps in the looking, and the guesses that they replace.

**Status.** Partly replaced by [the proof that a start needs](continuity.md).

Promise 10 said that no line of a followed file is lost without a finding. No reader of a file can keep that. A line stood in a log for three seconds
while the emitter was paused, and was then cut off. The rebuild said `intact`, with no finding.

Each such report had been answered with one more guess: from a folder's time, a link's time, a file nearby, or the number of NULs at a log's end.
Each guess was wrong in a history that looks the same. That left six open bugs of false comfort and five of false alarm, whose marked tests demanded two
answers for one state of the disk.

## Options

| Option | Result |
|---|---|
| Guess better | Tried for each bug. [Their entries](bugs/README.md) have the attempts. The count of open ones did not fall. |
| A finding for every late look | Not built. Every start and every busy machine would have findings, and nobody would read the true ones. |
| Delete the guesses and the kernel's reports, 1,900 lines | Tried. In 400 random histories, six logs lost lines with no finding where the unchanged code had one. Only the kernel shows a log that lived between two looks. |
| Seal the gaps, state the scope, delete the guesses, and keep the kernel's reports | Chosen. |

## What is sealed

A gap is a time in which a look came over 250 ms late. It is a [later note](later-notes.md), so earlier readers skip it, and it sets no flag that an audit would follow up.

- **A gap names no input.** The usual cause is a pause of the whole process, which a thousand followers report at once. With names, a note could take kilobytes
  and would need room of its own on a full disk. Without, it has at most 132 bytes, which every batch reserves. Gaps that do not fit are joined, since a wider disclaimer is never untrue.
- **The note stands beside each list of inputs, even if it is empty.** That costs three bytes an epoch. Otherwise a stream of an earlier release would seem to have had no gap.
- **The first and the last look are timed too.** A stop's finding ends at the checkpoint, but a start with many logs looks seconds later. At the other end, listeners can put the stop off by eight seconds after the files are closed.
- **A look counts only once its lines are read.** At first we timed the look at a log's name. That comes on time behind any backlog, in which a line can be overwritten unseen.
- **The scope comes from the names in the list of inputs,** so old streams get it. A stream from before those lists gets none.

Each note of `cut` or `lost` now has a cause, which says what was seen. A report gives that, in place of "may have been removed, replaced or left unread".

## What went

The search for traces, the times of links and of a pattern's folders, the signs in a new folder, the watch of a removed log by inotify, the judging of NULs, the note for a
rotation in a stop, and the note for an unseen flush of the journal. With the causes added, the host's code is about 790 lines shorter. None of that code ever read a line.

`TestHistoriesOfFollowedLogs` played three seeds on the programs of 42feac1f and on the new ones, 1,200 logs with 29,792 lines:

| | 42feac1f | Now |
|---|---|---|
| Logs without a removal that have a finding | 218 | 0 |
| Logs without a removal that lack a line | 0 | 0 |
| Lines that were read | 29,104 | 29,137 |
| Logs that lack lines and have no finding, of their own or of their pattern | 0 | 1 |

That one lost a file that was made and removed in a stop, which its report states. The two runs differ in 46 logs, in both directions. All of those had a removal, and
the test removes files within 70 ms of making them, so a look may or may not fall in between. With over a second between steps, 6 logs differed, again in both directions,
and the lines read were 29,378 and 29,393. Of the two in which the new programs had less, one had them in its three other plays, and 42feac1f lacked the other's too in one of three repeats.

Users lose a hint of which stop hid a loss. That hint came with every rotation in a stop, so it told them little.

## A file's own source

A file that was never seen with the log's name is its own source. We had [rejected that](bugs/sibling-log-under-another-name.md), since whoever selects the log's source would miss
a rotated file's lines. That objection was right: about four in ten random histories have such a file. So the sender names the log, and a search of the log's source takes those entries too.

## Wrong guesses

- We wrote a test in which half a line is seen, and then overwritten with NULs, and expected `cut`. There is no note: only what has been read is compared. The half line was never an entry.
- We first kept the note for a head that is removed and not rotated as it was. An independent tester showed that logrotate's `compress` gives it by chance, whenever no look falls between
  the renaming and the removal. The kernel still knows an open file's last name, so both timings now get the same answer.
