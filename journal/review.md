# A review of the cryptography and the quorum rules

**Part.** Doubting.

**Subject.** A review of the cryptography and the quorum rules.

**Status.** Record.

By a reviewer who wrote none of the code, at `c54512e`, in about half an hour. It is a reading with a test for each
finding, not a proof or a professional audit.

**Read,** without their tests: `internal/{seal,disperse,merkle,chain,trust,wire,server,repair,fleet}`, `emitter` and
`rebuild`, against `protocol.md`, `evidence.md`, `threat-model.md` and `spool.md`. **Not read:** `internal/spool`, most of
`internal/store`, the commands, and nearly all of `formats.md`, which the second verifier checks.

## Found and fixed

Each had a test that failed first, and has an entry in [early-bugs.md](early-bugs.md).

| who | could | breaks |
|---|---|---|
| a thief and three silent servers | have honest servers dropped as liars, so that the host's next life never came back | P1 |
| the same | have honest statements struck, so that a window from before the theft came back empty | P4 |
| a thief alone | grow the open epoch past 16 MiB, the bound that every reader of it relies on | R17, and so P4 |
| four servers | backdate receipts, attest a floor, and get a cut stream called intact | P2, R14 |
| whoever hands over a cluster file | show one authority in it, and have another used | R1 |

The first two have one cause. A ticket stands in for a signature (R10), so **an honest server can hold and list what the
host never signed.** Whatever punishes a server for unsigned things has to allow for that.

No way was found to pass a false entry with any number of servers, to read one with three, or to count a save with fewer
than seven checked receipts. Nor was one for three servers, without a thief, to lose a saved entry or raise an alarm about it.

## Cryptography that is written out

| | | |
|---|---|---|
| `seal.Unwrap` | **removed** | `crypto/hpke` opens a key share in 44 and 60 µs against 31, 36 and 40 (load average about 100). A rebuild needs four an epoch, spread over four servers. With both ends our own, a mistake that they shared would have passed in every real run; now each checkpoint is opened by the standard library. |
| `seal.Wrap` | kept | It follows RFC 9180 line by line. The standard library takes 2.5 ms an epoch under `runtime/secret` and 1.85 ms on eight cores ([emitter.md](emitter.md); not measured again). Outside `runtime/secret` it would leave key shares on the heap, and four of those undo P4. |
| `seal.MAC` | kept | It is HMAC, and tested against `crypto/hmac`, which would put every entry's key on the heap (R4). |
| Shamir's weights | kept | The standard library has no Shamir. CIRCL computes the weights, and each result is checked against the commitment, so a mistake could only fail. |
| `disperse.Recover` | kept | The same: the coding library does the arithmetic, and the signed root checks the result. |

## Three changes to the lab's checker

- **`new-life` is no false alarm under more than three liars: looser, and wrong by now.** The rebuild gives that finding
  only for a life up to one with a signed checkpoint, which no number of servers can make. The allowance is taken out,
  and a planted case holds it.
- **A failed rebuild with saved entries outstanding breaks P1, except `ErrUnknownHost` under more than three liars:
  right.** Every other failure is still a violation, under a better name. The exception is looser than before, but
  nothing is promised there: four that drop what they acknowledge, and three that never got it, make seven who deny the host.
- **`expired` is never allowed: right, and stricter.** Four servers that call a whole life expired do get that finding,
  with an open end. None of the lab's liars says so; one that did would need an exception.

## What remains

Reasoned, not built.

- *Fixed since, as far as it can be.* Four servers and one checkpoint whose sealed time is months too old could have all before it
  called expired, with the verdict intact. Expiry now needs old receipts too (R14). The threat model shows why four that already
  lie when that checkpoint is signed cannot be caught. `TestOneOldCheckpointDoesNotMakeExpiryIntact`
- *Fixed since.* A thief could date a faked crash just before a window, which was then intact although unsaved entries in it were
  destroyed. Receipts now have to put a crash before the window (R25). `TestACrashDatedBeforeAWindowLeavesItOpen`
- A thief chose the cluster file version in a checkpoint, so seven servers' keys of any generations made a rival look saved.
  Fixed since: the version never goes back within a life (R21; see [early-bugs.md](early-bugs.md#retired-keys-made-a-rival-look-saved)). A
  window that begins after the theft cannot know the earlier version, which the threat model says.
- *Fixed since.* If a host went on writing after its memory was copied, the copy could sign a header at the end of an epoch that has no
  close, and later saved entries became `inserted`. The next epoch's receipts now overrule it (R21). `TestACopyCannotDisplaceTheEpochAfterACrash`
- *Fixed since.* With three liars and a fourth server down, liars could make a rebuild check bad signatures in every epoch,
  or read a whole life for a window. The checking now counts against them, and a detour ends at 256 epochs. They can still
  have signatures checked where shares are missing: the threat model says why.
- *Fixed since.* A rebuild looked at 32,768 headers of one epoch from a server, and a thief with three servers can give honest
  ones 57,344. Such an epoch is now [read in slices](no-epoch-costs-another.md).
- `HostStats.SavedThrough` passed over batches of an earlier run that were given up as expired. That is
  [fixed](early-bugs.md#saved_through-named-entries-that-had-been-given-up).

# A second review, after the work on speed

By another reviewer who wrote none of the code, in about half an hour, and with the same limits.

**Read:** what has changed since `1ddbc9b` in `emitter`, `rebuild`, `verifier` and
`internal/{seal,lanes,trust,chain,merkle,disperse,prefetch,wire,durable,input}`, and most of it in `internal/{store,export}`.
Whole, and against `protocol.md`: nearly all of `rebuild/internal/gather`, `internal/server` and `internal/repair`.
**Not read:** the lab, the commands but for the heap's set-up, `formats.md`, `storage.md` and `spool.md`.

## Found and fixed

All four were new, and all were in the bookkeeping of time, not in the cryptography. Each had a test that failed first, and
has an entry in [early-bugs.md](early-bugs.md).

| who | could | breaks |
|---|---|---|
| three liars with a fourth server down, or slow servers alone | have honest servers dropped for naming an expired life, so that later lives never came back | P1 |
| bad luck, in a very long list of changes | have a server say "ready" with holes that it had never tried | R16 |
| three liars | leave an investigator 47 kB/s of a busy server | R17 |
| a thief | have all backfill refused, and repair slowed, for long after leaving | R17 |

The first is the lesson of the first review again: **whatever punishes a server has to allow for all that an honest one may say.**

The reviewer also fixed a loss of saved entries that the checker had found: see [the bugs](early-bugs.md).

## Judged harmless

| | why |
|---|---|
| `seal.Sign` | It follows RFC 8032 with the library's constant-time arithmetic, and the compiler puts nothing of it on the heap. It is worth its 20 lines: `ed25519.Sign` caches a copy of a key that has to be erased. |
| `trust.Verifier` (since removed) | The standard library's equation and rules of encoding, on public values only, and tested on the points where verifiers differ. Only emitters use it; a rebuild and `verifier/` never do. |
| `lanes`, `seal.Checker` | No key of a host's passes through them. `lanes` reads a hash's marshalled state, which is the one place that leans on a layout; its test fails if that moves. |
| CIRCL's X25519 | It refuses the same points. It gains the least, 16 µs a key share, and is the one that I would drop first: it puts a server's long-lived key through more assembly. |
| Checks that are skipped | A checkpoint or a header is taken as known only if it equals, in every field, one that has passed. A restarted server believes the checkpoints on its own disk, and a disk that lies makes it one of the three faults anyway. |
| Reused memory | Trays, tallies, decoders and read buffers are overwritten or cut to length before use. An offer's ID is used again, but a receipt counts only over the hash that now has it. |
| Hoppers | A group is taken with all of them locked, and a position is taken under its stream's lock, so a duplicate is never answered before the first copy is synced. |
| Seven outlines, and doubted servers | Any seven include an honest holder, and so do any seven that are not doubted. A case that ends with fewer heard is incomplete. |
| Putting off peers that are not ready | Six ready peers and the server itself are seven. |
| `unsafe`, assembly, raw calls | Prefetches and advice change no byte. The raw reads and writes hold their buffer and their descriptor for the call. |

## What remains

Reasoned, not built.

- While a thief floods a server with duplicates as backfill, other hosts' backfill is refused, and repair gets 50 turns a second.
  Since fixed: see [budgets.md](budgets.md).
- *Fixed since.* An honest server whose answer found no room in a rebuild's memory could be charged as if it had misled. Lack of
  room and too long an answer are now different things (`TestLackOfRoomIsNobodysFault`). The charge itself was not reproduced.
- *Fixed since.* Six lives that were never saved got the honest server that held them dropped. No server is dropped any more,
  and such a life is [not held against it](no-epoch-costs-another.md).
- *Fixed since.* An idle host keeps one long epoch through an outage, and a window that ended in it could get a `clock` finding although
  the clock was right. A clock is now called wrong only where receipts contradict it (R25). `TestAnOutageIsNoAlarm`

# A third reading, of four rules

By a reader who had written none of the code and was given only the repository, at b255382, without running anything. The
task was to explain from the code why R9, R11, R18 and R24 hold.

| Rule | Could the reader convince themselves? |
|---|---|
| R9 | For an honest host's saves. The search stops after sixteen bad signatures and eight epochs, which the rule did not say. It does now. No way was found to displace an honest save with that. |
| R11 | Within one run of the emitter, but not across a restart: the spool's state passed batches whose checkpoint's receipts were not yet sealed. |
| R18 | Yes. |
| R24 | Yes, with the exceptions that the rule lists. The store's noticing of losses was not traced in full. |

The reader stumbled over eleven comments, names and sentences. Ten were reworded. The field `Noted` of the spool's state keeps its name.

## A full disk and a crash could lose a checkpoint's receipts

Found by reading, and fixed since: it was what was left of [an earlier bug](early-bugs.md).

When the disk had no room for a batch of receipts, the spool's state passed the batches that waited for them. If the run ended
before the receipts were spooled, the next one counted those batches in `saved_through`, against R11, and the receipts of every
checkpoint but the state's own were never sealed. An old key file could then fork those epochs.

The exception is gone. Each checkpoint now keeps 6,080 bytes from all other promises, which is the most that seven receipts and a batch
for them can take. A start keeps them again for each checkpoint that it offers. The options that lost were reasoned, not built.

| Option | |
|---|---|
| Promise the room to the receipts, and use the promise up when they are spooled | What they leave over goes to entries at once. A crash before they are saved then finds nothing for the second set. |
| **Keep the room until the receipts are saved** | Chosen. It is one number, and receipts never wait for room. |
| Keep the owed checkpoints in the state, and let the batches go | It moves the need for room to the state file, and gives `saved_through` a second source. |

Receipts can be sealed only in a new epoch, so every start takes a little of a full disk. Enough starts in one outage use up the closing
room and the receipts' room too. The host then waits until somebody frees a few kilobytes, and loses nothing.

The state also passed an epoch without entries before its receipts were saved. That turned out to be [a bug too](early-bugs.md#a-copy-of-a-hosts-memory-could-displace-saved-entries-through-an-empty-epoch).
