# What a server may delete

**Part.** Keeping.

**Subject.** Every call that removes, punches or rewrites stored data, and what proves that it may.

**Status.** Stands.

## The problem

A drain [deleted the sound copy of an object](bugs/drain-deletes-the-sound-copy.md), and a purge [deleted another enrollment's shares](bugs/purge-of-a-twin-after-a-failed-read.md). Both had deleted something that they had not looked at, because nothing that they could see spoke against it. So we went through every call that destroys stored bytes, and asked for a positive proof.

## The four proofs

- **Copied.** A synced file has the record, and was read back or written from checked blocks.
- **Cut.** A cut above its epoch is synced.
- **Purged.** The store has seen its checkpoint, and an order covers that enrollment and epoch.
- **Lost.** Its bytes were read twice without an error, and failed their checksum both times. A failed read is no such proof.

## The calls

| Call | What goes | Its proof |
|---|---|---|
| `replace`, for a log, a merge, mending, expiry or a purge | the old files | Each record is copied, cut, purged or lost. A file with a failed read is kept, and a deleted one or a missing object stops the work. The proof for a purge was missing. |
| `replace`, for a move | the segment or its old object | It was verified, and the copy was read back and compared. |
| `removeFromItsDisk` | one copy of an object | It is the copy that was read, and showed no damage. It used to be every copy. |
| `removeFromItsDisk`, after a failed move | the new object | Its segment never entered the view, so the old one is in force. |
| `forget` | the indexes of a missing object | All that they list is held elsewhere, is cut or hidden by a purge, or was denied by seven ready peers. The object itself is left alone. |
| `absorbStray` | a stray | Each record is in verified files, cut, purged or lost, and no read has failed. With damaged indexes it must also be replaced, or have stopped changing. |
| `retryKeptFile` | a kept file | Two passes without a failed read found each record held, cut, purged or lost. |
| `freePurgedIn` | blocks, by holes | Each is purged. That proof was missing. |
| `freePurgedInLog` | frames, by holes | Each is purged. |
| `punchExpired` | blocks, by holes | Each is cut. |
| `removeUnwanted` | a remote object and its versions | In this very run its move has failed, or `replace` or `absorbStray` has had the proof, and no loss since can have touched its replacement. A note used to be enough, which [was wrong](bugs/old-note-deletes-an-object.md). |
| `listSegments`, at a start | the indexes of a replaced segment that has moved | Its object becomes a stray. A replaced segment in the data folder is kept. Both used to go by their names alone. |
| `listLogs`, at a start | a log that has been rewritten | A segment with its number gets its name only once it is synced. |
| `listLogs` | an empty log, or an index without its log | Neither has a record. |
| `writeLogAgain`, `recoverIfSound` | the last log, by a copy | All of it was read without a failure. |
| a commit that finds no room | the log's end | Nothing of it was acknowledged. |
| a start, and each look at a disk | `.tmp` files | No such file is ever in force. |
| `Discard` | the catalogue | It is made from the indexes. |
| `PruneFiled` | a vote | Its record, a marked rival, a cut or a purge is durable. |

## What is left

A move compares bytes and checks no checksum, so it takes along rot that came after the last scrub. That deletes nothing sound.

A start removes a rewritten log by its name. If that log was damaged in the seconds before its rewrite, and an operator puts a sound copy back, the peers have to repair the damage.
