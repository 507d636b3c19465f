# After a stop, silence needs a proof

**Part.** Doubting.

**Subject.** When a start may claim to have missed nothing of a log.

**Status.** Stands.

[The scope of files](scope-of-files.md) deleted every note that rested on no observation, and had reports state each stop instead. That was right for a pause, in which the kernel keeps its reports, and wrong for a stop.
A stop is no blind spot to `search`, so [two plain rotations](bugs/rotations-in-a-stop-skip-a-file.md) gave exit code 0 over a line that lay on the disk unread. Silence is a claim too.

## The rule

A start seals `lost`, without a cause, unless:

- the file of the last position still has the log's name, and is unchanged or begins with lines that were read;
- no link on the way to it has been replaced; and
- for a pattern, the times at which its folders last changed are those that the spool has.

It also seals `cut` for a log that has come to end in NULs, and `lost` for a flush of journal records that it never saw in memory. `continuity.go` has the rule, apart from the search for lines, on which no claim rests any more.

## Options

| Option | Result |
|---|---|
| Find more shapes of names | Not built. A removed middle file leaves nothing to find. |
| No `intact` across any stop | Not built. Every restart in a fleet would give exit code 5, and both verifiers would change. |
| Search nearby folders for the copy of an empty log | 42feac1f did, in 200 lines. It missed far copies, and those under a wrong clock. |
| Note a pattern if a match was born in the stop | Not built. It misses a log that came and went, and needs birth times. |
| Compare a folder's time with that of the stop | A clock that is put back hides a change. It is used only for a position of 7989df8b, which has no times. |
| Note whatever is not shown to be continuous | Chosen. |

## What it costs

These harmless histories get the finding, since each leaves the same disk as one that loses a line:

- A log is rotated in a stop.
- An empty log gets its first line in a stop. Its twin has had a line before that, and was copied and truncated.
- A named log is missing at a start.
- Any file comes or goes in a pattern's folder in a stop, or in the second before a kill. A `chmod` of the folder does the same.
- A link on a log's path is made anew in a stop, with the same target.
- journald leaves the disk and returns to it in a stop, with systemd 256 or later.
- A writer gives its log a size beforehand in a stop.

A pattern's position has eight more bytes, which 7989df8b passes over. It is spooled once a second while names come and go.
A log behind a link has a second position, of eight bytes. We first added those to the file's own, and an independent tester found that 7989df8b then could not start.

## What it leaves

A log or a link that is renamed away and back, and one that is cut back to what was read and then grows. The files are then those of a log that has only grown.

## A wrong guess

We meant to judge the files as each follower found them. But a program that starts when the emitter says that it is reading would then race with that, and get a finding by chance.
So the emitter sets its watches and looks at all names before it says so. It waits a second at most, and judges a file system that hangs by what it finds later.
