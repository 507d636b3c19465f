# Catching up: two steps, marks, and asking before voting

**Part.** Keeping.

**Subject.** Why two steps are enough, and how holes were first found.

**Status.** Partly replaced by [ready-is-a-comparison.md](ready-is-a-comparison.md).

The marks described here lost saved entries, and are gone: see [ready-is-a-comparison.md](ready-is-a-comparison.md).
The argument for the two steps still holds.

## The problem

Seven receipts less three liars leave exactly four shares. The margin comes from getting every batch to all ten, so a
server that was paused, cut off, wiped or rolled back has to find its holes and fill them. Three things make that hard:

- It cannot tell that its disk is old. A restored snapshot looks like a clean shutdown.
- It holds about 10^12 batches at full size, so nothing may compare them all.
- Three of the nine that it learns from may lie, stall or stream for ever.

## Why two steps are enough (R16)

A server does two things that others rely on: it **votes** (a receipt says "no rival to this has my vote") and it
**testifies** (a statement says "I hold nothing more"). What it serves proves itself and needs no rule.

*Step one* asks the nine peers for the head of every stream, and waits for six. Suppose this server acknowledged a batch
that was saved, and has since lost it. Then it is one of the three faults, so at most two others lie. Six other servers
acknowledged that batch, at least four of them honest, and any six of nine include one of those four. So the *frontier*,
the highest head that any of the six reports, is at or past everything that this server may have voted for. A position
beyond the frontier can be acknowledged at once. That is nearly all live traffic, which is why writes resume after one
round trip, however long the stall was.

For a position at or below the frontier, the server stores the share but holds the receipt back, and asks six peers
whether they hold a validly signed rival (`AskRivals`; all waiting positions go in one question). The same count shows
that a saved rival is found. Heads are never verified: a liar who claims a huge one only causes these questions, and
only until the server has been ready for five seconds.

*Step two* fills the holes. Until six peers' lists are worked off, every statement says "catching up", and a rebuild reads
a missing share as "may still come". Six are enough for the same reason. If this server was not among the seven, it is no
fault, three may lie, seven peers hold the batch, and again four of them are honest.

Peers answer both questions from their disks in any state. So ten servers that start together wait for nobody, seven get
going with three silent, and six never do (`TestSixServersAcknowledgeNothingAndSevenDo`).

## Finding the holes

| Option | Cost when nothing is missing | Why not |
|---|---|---|
| Compare heads only | one row a stream | Blind to a hole behind a head, which is the normal case: live writes resume first. |
| A tree of digests over time | one digest | Any difference that never heals (a batch that only two servers got, a liar, expiry a minute apart) makes every comparison descend again, and a liar can force a full descent at will. |
| Each peer lists what it wrote since a **mark** (chosen) | one row an epoch a peer | |

The first two were reasoned about, not built. The mark is a time on the peer's clock, and it is kept *in the data folder*.
That is the whole trick: a wiped disk has no marks and compares everything, a disk from last Tuesday has last Tuesday's
marks, and a paused process has the ones it fell asleep with. Nobody has to detect which of these happened.

A row is an outline, about 130 bytes, whose last fingerprint commits to the epoch so far. An epoch is listed when it has
been left alone for a moment, so most are listed once: 667 rows a second from each peer at full size, answered from
memory. Each peer's list has its own twelve workers and its own bounds, so a liar wastes only its own. A hole is never
fetched from whoever reported it, but from the best four of all who list it.

## Wrong guesses

- *Wait for six outlines and 50 ms more, then decide that too few hold it.* With a batch saved by exactly seven, the
  holders can be the ones that answer last. The server would have called itself ready with a hole, and an operator who
  replaces disks in turn would have lost the batch. Found on rereading, before it ran. A failed attempt is now repeated
  with every peer that could make the difference, and a hole that four peers list keeps the server behind for three tries.
- *Damage of unknown extent resets the marks to zero.* A torn last write is such damage, so every `kill -9` would have
  compared ninety days. The progress file now keeps older marks, about as far apart as they are old, and goes back only to
  before the damage.
- *Verify one signature for each repaired stretch.* The chain then vouches for the headers, but not for their stored
  signatures, which a liar could replace with junk that only shows once a neighbour is gone. A signature is now kept
  unchecked only if four peers agree on it.
- R9 as first written refuses a checkpoint that overlaps an earlier epoch, but not the reverse. A host resumed from a
  memory snapshot adds batches to an old epoch whose numbers a later, saved epoch has used, and since the lower epoch
  wins they would displace it. Servers refuse those too (`TestFirstWriterWinsAlsoAfterARestart`).
