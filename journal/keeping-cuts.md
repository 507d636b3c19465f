# Keeping cuts

**Part.** Keeping.

**Subject.** How a server is sure to have the cuts before its word counts.

**Status.** Stands.

How servers and hosts hold on to the authority's cuts (R33). It replaces what [expiry.md](expiry.md) and [floors.md](floors.md) describe:
closing, floors, the steady clock and the peers' clocks.

## The problem

A floor was a server's own note. A server with a new disk had none, and its peers no longer showed what had expired. So it gave receipts
below their floors, and after enough new disks nobody attested the floor any more. A cut is signed, so any one copy restores it. What is
left to decide is how a server is sure to have the cuts before its word counts.

## The invariant

A peer that has deleted a saved checkpoint cannot show it as a rival. So **a peer's silence counts only once this server has that peer's
cut.** A server relies on silence in three places: a peer's list, its outlines during repair, and its answer about rivals. The rule as first
written asked only that cuts arrive before a server is ready. That misses a cut that is published while a server is catching up: it has
read the lists, its peers then delete, and none of them shows a rival any more. `TestACutThatComesDuringCatchingUpEarnsARivalNoReceipt` is that attack.

The same holds inside one server. The search for rivals reads the store, so the ledger takes a cut under the stream's lock before the store hides anything.

## How cuts spread

| Option | |
|---|---|
| Each stream's cut in the list of stretches | About 160 bytes more for each stream in every list, for ever. A life that is cut whole has no stretches, so it needs a case of its own. |
| A counter that rises with each cut | It is a memory: two servers with the same count can have different cuts, and an old disk brings an old count. |
| A digest in the status | The status is asked for beside the list, not after it, so it can be older than the list. |
| **One question after each list, with a digest of the asker's cuts** | Chosen. It is 32 bytes and an empty answer while nothing changes, and a comparison like the rest of R24. |

## Where they are kept

All cuts are in one file, which is written anew each time, and each is in its stream's key in the catalogue too. Either can be lost. A file
that is appended to would write less, but needs its own recovery and compaction. Instead, whoever publishes pays for the size of the file.

Freeing room waits until no new cut has come for three seconds. A fleet's cuts come in parts of 1,024, and an old segment has something of
every host, so it would otherwise be rewritten for each part.

## Measured

Ten servers in one process, on a 32-core machine that other work kept at a load of about 80, with 40,000 cuts and no other data. One run.

| | |
|---|---|
| Publishing to nine servers side by side, the first cuts and then higher ones | 6.3 s and 5.1 s |
| Until the tenth had them from its peers, whose lists are up to 30 s apart | 17 s and 32 s |
| A wiped server, from its start until it was ready with all cuts | 4.0 s |
| A restart until ready, with nothing new | 0.15 s |
| The file | 6.5 MB |

## The host

A host used to give up entries on the word of four servers, and only those of an earlier run. Now it takes one cut, and nobody's word.
That reaches entries of the running emitter too, for which someone may be waiting. `Wait` would have called them saved as soon as a later entry
was, so it now returns `ErrExpired` for them.
