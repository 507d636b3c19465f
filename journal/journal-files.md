# The emitter reads the journal's files itself, with a position for each series

**Part.** Saving.

**Status.** Stands.

## The problem

One `journalctl --follow` merged all files by date, from one cursor. That passes over whatever is dated before the cursor, so the emitter
compared headers, started it again, read late series apart, and had a mode for clocks that went back. Most bugs of this input came from that. Five were left:
namespaces, the numbering of systemd 254 and later, numbers that are used again after a power cut, and two from one position of 4 KiB for all series.

## The options

| | |
|---|---|
| Keep `journalctl`, and split only the position. | It keeps every mechanism that corrects the merge, and each version of `journalctl` merges differently. |
| One `journalctl` for each series. | Exact, but a collector has a thousand series, and a user's file is a series too. |
| libsystemd. | It needs cgo, and merges as `journalctl` does. |
| Read the files. | Chosen. The format is documented, has flags for what a reader must know, and has gained five in its whole life. |

Only the last was built. It is longer than the old way, 2,100 lines against 1,500, of which 850 are the format, the folders and the JSON. What went is the
guessing: restarts after so many looks, second readings, waiting five seconds for a flush, and stepping over records that `journalctl` cannot print.
The price is two libraries for old kinds of compression, and that a new incompatible flag makes a file `unreadable` until the emitter is upgraded.

To take 60,000 records of fifteen fields, the emitter needed 1.05, 1.25 and 1.18 s of processor time. That of e74b3cf8 and its `journalctl` needed 2.50, 2.86 and 2.78.
They ran by turns on three cores of a busy machine. For 300,000 lines of a followed file it was 0.75, 0.97 and 0.83 against 0.73, 0.72 and 0.70, with sources and bookmarks added since.

## What the versions do

We recorded ten moments of two boots with Debian's 252, 254 and 257, and three with upstream's 255.

| | 252 | 254 and 255 | 257 |
|---|---|---|---|
| A user's file | has a numbering of its own | shares journald's | shares journald's |
| At a boot the disk's file | goes on | is rotated, and gets a new numbering that goes on from the last number | goes on |
| Flushed copies are numbered | from the file's last number, and the next record skips | after their originals | from the file's last number, and so is all that follows |

So a numbering does not name a series, and numbers do not tell a copy. A series is named by its numbering, its owner and whether it is in memory.
A copy is known by its time, since one journald writes to one place at a time. The numbers that unread originals used up look like a gap.
journald's own record of the flush says how many they were, and we believe that.

## Wrong guesses

The test runs the emitter at each of the 512 choices of moments, and found these.

- We took the highest number of a boot for journald's count. In 257 a flush lowers it, and the removal of a user's file just after that left no note.
  Now the count follows a lower number where journald says that it has flushed or started.
- We judged a series in memory as soon as its last record was gone. In 254 and 257 the next stay in memory has the same name, and the copies of the
  last had yet to be read. Now it is judged when its next record has its turn.
- A record after a gap waits for those of other boots. Flushed copies looked like such records, and a later boot came before them.
- We let the record of a flush excuse any gap up to its count. A tester overflowed the memory before the flush, and five records went without a note.
  Now the count must explain all the numbers since the last one before the copies.
- In 257 a copy can have a lower number than the last release's position, and so passed for read.
- We knew a flush only by the copy of a record that had been read, and so [called a series lost](bugs/needless-loss-after-a-flush.md) that was flushed unread.
  One of 220 random schedules with the real journald met that.
