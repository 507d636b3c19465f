# Ready is a comparison: stretches in place of marks

**Part.** Keeping.

**Subject.** Stretches in place of marks: readiness that cannot outlive the data.

**Status.** Partly replaced by [sweep.md](sweep.md).

## The problem, and how we knew

A server used to read each peer's list of changed epochs from a *mark*, and kept the marks in its data folder. The idea
was that a wiped or old disk would bring back no marks, or old ones ([catching-up.md](catching-up.md)). That holds only if
the whole folder is lost or rolled back as one, which is all that the tests had ever done to it.

| What was done to it | What it said |
|---|---|
| `store/` deleted, the marks left | "ready", holding nothing. After seven servers in turn, all 4,000 saved entries were gone. |
| Only the newest files deleted | "ready". The rebuild then said "intact" with half of the entries missing. |
| Nine servers wrote for a while with clocks an hour behind | The tenth was "ready" and never fetched any of it: it all lay before its marks. |

These are one fault. Readiness was a memory of having compared, and a memory can outlive what it describes.

## The options

Only the last was built. The others were given up on paper.

| Option | Why not |
|---|---|
| Keep the marks inside the store, and tie each to the files that it covers | It is still a note of progress. Every way to lose a file needs a matching way to take the note back, and we had already missed three. The marks would also still be times. |
| A sum of hashes for each stream and each 256 epochs, compared from the top down | A sum can be kept up as pieces come and go, and it even cancels along a chain. But a thief chooses what goes into it, and sums of many chosen hashes can be made to collide: junk on one server could stand in for the saved batches that it lacks. A record that is stored twice would also differ for ever. |
| A real hash over each 256 epochs | It cannot be kept up as pieces come. The newest 256 epochs of 40,000 streams would be read from their indexes again each minute. |
| **Stretches** | The host has already made the hash: each checkpoint names the end of the epoch before, so the last fingerprint of an unbroken chain commits to all of it. A server only has to know where its own chain is unbroken. |

A stream without holes is one stretch, however old it is. So a peer's *whole* holdings fit into about 100 bytes a stream,
4 MB for the fleet, and making and comparing it takes about a fifth of a second (extrapolated from 5 µs a stream in a profile
of 2,000 hosts, on a busy machine). At that price there is no need for a list of changes at all. Each server simply reads
everything from everyone, every 30 seconds at full size. The marks, their file, their snapshots, the ledger's list of
changes, and the store's index by time of writing are all gone.

## What else fell out of it

**Nothing is tried unless four peers put the same epoch in doubt.** Before, each peer's list had twelve workers of its own,
which chased whatever that peer claimed. Much of the old code was there to keep liars from wasting them: sampling a list,
calling it hollow, pausing after futile tries. With all nine lists at hand, a claim by three is simply no work, since nothing
can be rebuilt from three shares. The list itself is compared without reading the disk.

**The frontier is as small as the doubt.** After a start, receipts for old positions wait until six peers have shown no
rival. That used to hold for every stream, until the server had been ready for five seconds. Now a stream is in the frontier
only if some peer has something of it that this server lacks, and it leaves when four holders are no longer possible, even
counting the peers that are away. A server that restarts without having missed anything asks nothing.

**One owner.** The state was under one mutex and several atomics, shared by some 120 goroutines. It is now
`catchup.Tracker`, a state machine without I/O or a clock, which is tested over all 262,144 mixes of holders and silent peers.

## How one thief is kept from holding a server back

The turns and exams of this section and the next have since given way to [one sweep](sweep.md).

A stolen host can leave unsigned batches on four honest servers. The other six then see a hole that can never be filled.
It can also write to four servers only, for ever, so that the others always have a fresh hole.

- A stream gets one page of 64 epochs at a turn, and then goes to the back of the queue.
- After three failed turns it is set aside: it shows in `status`, is tried at least every minute, and shares 4 of the 64 turns.
- A hole that is found when the server is already ready marks only its own host, and counts as entries behind.

## Wrong guesses

- *Go through a stream newest first, so that a server that has lost an old key comes to the epochs that it can take.*
  I thought that this would only delay a stolen host's own past. An independent check lost saved entries with it, and
  without a lying server: a thief added 6,000 epochs with bad signatures, and a wiped server set the stream aside after the
  newest 192. It said "ready, 0 behind" after a second, and seven such servers in turn left nothing. Exams now go oldest
  first, and a server is behind until every epoch has been tried, which `status --wait` and its margin go by.
- *Let a peer's first list make the server unready again, since a late peer may be the fourth holder.* A liar could then
  keep a server unready by connecting again and again. Whether a hole holds the server back now depends only on the
  frontier, which a liar cannot add to once six peers have been heard.
- *Compare with the outlines that the survey brings back.* For the epoch that is being written, those always show a few
  batches that are still on their way, so every exam would end in a fetch. The exam goes by the list, which is older.
- *Wait for the last three peers only if their connections are still open.* Servers that restart together refuse
  connections for a moment, and the holders of a saved batch may be just those. They get five seconds whatever they do.
- *A later hole should make the server unready if it is still being filled after ten seconds.* Built, and then attacked
  with 100 stolen hosts that wrote fragments. Servers went in and out of "ready" for over a minute after the attack had
  ended. The server never acknowledged what is in a later hole, so no promise needs it to say anything but that it is behind.
- *A turn that stores something is a success.* Each epoch of unsigned batches still has a good checkpoint, so every turn
  at a thief's stream stored something, and the stream was never set aside. In the same attack a restarted server stayed
  "catching up" until the end. A turn now fails if any of its epochs does, and a stream that has been tried stays so.
- *An exam that finds nothing costs so little that it can be repeated with every list.* A server that holds more of a
  thief's fragments than its peers has those epochs in doubt for ever. It examined them each second, and so said "1 entry
  behind" most of the time, which would have kept an operator waiting. Such epochs are now looked at once a minute.
- *A list is so cheap that 2,000 streams can be read each second.* The rule alone takes 43 ns a stream
  (`BenchmarkLevelList`), and that figure misled me: the store's lookups miss the cache, and take a hundred times as long.
  On `peak`, three runs each on a quiet machine, the ten servers took 199 to 208 CPU seconds against 142 to 163 at d5a6eaf,
  with the same p99 (99 to 100 ms against 98 to 117). A profile put a third of their time into lists. The rest between two
  lists is now 2 ms a stream, four times what it was. With a first version of `Store.Stretches`, which read the indexes, it
  had been 929 to 993 CPU seconds.

## A schedule that asked for too much

The simulator's schedule 723 at 68fd35a6 called a server falsely ready. That server was cut off, missed a batch, and then lost its `cluster.json` while it ran. The judge took any lost file as a reason to compare anew.
But a running server writes that file again from memory, and a hole that appears after a comparison leaves it ready (R24). It did say that it was behind and unsettled, and so it was out of the margin.

The judge of "ready" now leaves out the five files that hold no record and are written again from memory. The judge of "whole" still counts them. An independent tester replayed the schedule, and proposed this.
