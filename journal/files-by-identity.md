# Followed files are found by what they are, and each has one owner

**Part.** Saving.

**Status.** Stands.

## The problem

A follower knew a rotated file only by a name like `app.log.1` in the log's folder, and followers divided files among themselves by name.
Other rotations lost lines, links had lines read twice, and a hypervisor's log for each guest could not be followed at all.

## Where a file has gone

| Option | |
|---|---|
| More shapes of names, such as `app-*.log`. | `web-2.log` beside `web.log` is often another log, and would be read under the wrong source. |
| A setting for the rotated names. | The default would still be wrong. |
| Follow the file itself. | Chosen. The kernel names an open file in `/proc`, and a start searches nearby folders for its inode and birth time. |

The name that the last file got then shows how the rotation names files. Others of that shape, made since, are the ones that had the log's name
between two looks. They must have the same user, or whoever can rename a log could choose what is read. A name without a number is not believed:
an editor moves a file away in the same manner, and then writes all its lines anew, which needs a note.

## One owner

A table of open files, by device and inode, replaced the table of link targets. A note whenever two followers met was tried first, and passed the test,
but left the repeats. The table needs an order at a start, or a file could change hands and be read again. So each follower first reserves its
files, and waits up to a second for the others. A position beats a name, and a name beats a rotated file that is only read from its end.
Seeding the table from the positions would need no wait. But those have no device, and snapshots share inodes and birth times.

## Patterns

Each match gets an ordinary follower with ordinary positions, so all that holds for one log holds for it. Three things are new.
The pattern keeps a time by which it had seen every match, so that a log which is made and rotated unseen is read whole.
A follower whose log has gone retires, and frees its position. And listings of a folder are shared, since each follower would list all of it.

We considered passing over matches that are named like rotated files. That would lose `vm.1` beside `vm` in silence, so only files that have an owner are passed over.

With 1,000 quiet logs in one folder the first version took 3.4 cores. Most of that was the collector, since the emitter's memory limit left out
the followers' stacks. With those counted, and two calls in place of a whole step for a quiet log, it took 0.45. Looking less often at logs that
have been quiet for five seconds brought it to 0.2, in 70 MB. Each is one run on a machine that was overloaded by other work.

The test with two paths to one file found that the log can change hands at a rotation. The follower that had lost it then took the other's
backups for unseen successors. It now passes over all that is rotated while the other has the name.

A tester made a new log and rotated it while the emitter was down, with no file under its name at the start. Nothing matched, and when the
name came again its rotated file passed for old. A new file with a rotated name now gets its log a follower too.

Repeating the test with two paths found two more ways to a repeat, each in about one run of fifty. A start did not know that the last run had left
the log to the other follower, and the horizon now says so. And a mere look at a backup's text made a follower its owner for a moment, so the other
left it out of a listing and took it for new later. A look now claims nothing.
