# Going on after servers have lost their keys

**Part.** Saving.

**Subject.** What a server does with an epoch that is wrapped to a key which it has lost, and why some entries are stored and never called saved.

**Status.** Stands.

## The problem, and how we knew

If the large site is destroyed with its keys, every host seals its outage to those keys. No rebuilt server signed for that, so [each host stayed blocked](bugs/epoch-wrapped-to-lost-keys.md).
Three things had to hold at once: the host goes on, "saved" means P1, and a thief gains no rival of an earlier batch (R10).

## The options

| Option | Result |
|---|---|
| Sign without the key share, and check signatures in place of tickets (13 lines) | A review played it on ten servers. With four lost keys and three servers withheld, a confirmed entry did not come back. Four such servers and three liars could also agree on a thief's rival. |
| Sign only if at most three servers were re-keyed since the checkpoint | Built first, and wrong. An independent tester rebuilt a destroyed site one server at a time. After the first, the file showed one re-keying, and six receipts and that one made a save. With three withheld, nothing came back. |
| Never give a receipt without the key share | Safe, and the simplest. But one lost key and three servers that are down would stop a host, although seven keys exist. |
| **Give one only after meeting seven peers that have their keys** | Chosen. It tells those two histories apart by what was seen: a destroyed server never calls. It costs a file of 34 bytes, on such a server only. |
| All ten sign weakly once four are re-keyed | Needs no word from each server, but a routine re-keying of four would make all entries in flight unsaved. |
| Any seven answers, of which one is weak, end the wait | Three lost keys would then race the seven others, and entries that can be saved would be reported as weak. Hence four weak receipts. |
| Answer with a refusal and a signed word | Relays need no change, but each batch costs a signature, and the route counts as failing. |
| Pass over the epoch | It needs no vote, but throws away entries that six servers can still open. |

**The vote.** Six servers cannot agree, so those without a key must vote. They ask their peers first, by the question that a refilling server uses (R16), and vote once four have the record.
That stands in front of the ledger, and changes nothing in it. Counting echoes for an unvoted ballot would be quicker, but puts a new state into the part that is hardest to get right.

**The weak receipt** is an ordinary commit over another leaf. No message changes, and a carrier simply tries the second hash if the first fails. An earlier program finds a bad signature and hangs up, which is the safe failure.

**The finding** rides with the next saved checkpoint's receipts. The spool already waits for those (R11), so a crash cannot lose the note, and a stop already opens one more epoch for them.

## The numbers

On real programs, with one entry from before the outage, one from it, and one after:

| Keys lost | `emit` | Then withheld | Rebuild |
|---|---|---|---|
| 1 or 3 | exit 0, saved | three signers | all three entries |
| 4 | exit 1, `weakly_stored` 1, the later entry saved | none | all three, and the finding |
| 4 | the same | three servers | only the later entry, `incomplete` |
| 4, with the host of 42feac1f | exit 75, nothing saved | | |
| 7 | exit 75, nothing saved | none | nothing, `damaged` |

A backlog of 5,000 one-entry batches took 50 s to be weakly stored, against 2.7 s to be saved with all keys, on three shared cores. A host's records are vouched for one after another. An outage seals at most 16 batches a second, so the backlog still shrinks. A fleet was not measured.

## What failed, and what is left

- The flag that a record was vouched for was first kept in the request, whose memory is pooled. A later share inherited it, and a server voted for the thief's rival in 6 of 40 runs of the test.
- With seven lost keys the host does not go on. Three vouchers may be liars, so the servers cannot tell its batches from a thief's. Nothing from before the loss can be opened either.
- With exactly four lost keys, all four servers must be up. With three weak receipts and six others, the tenth server may yet save the entry.
- After a kill, entries that were saved just before the loss are offered again, and are then counted as weakly stored. That is what they have become.
