# A review of the cryptography and the quorum rules

By a reviewer who wrote none of the code, at `c54512e`, in about half an hour. It is a reading with a test for each
finding, not a proof or a professional audit.

**Read,** without their tests: `internal/{seal,disperse,merkle,chain,trust,wire,server,repair,fleet}`, `emitter` and
`rebuild`, against `protocol.md`, `evidence.md`, `threat-model.md` and `spool.md`. **Not read:** `internal/spool`, most of
`internal/store`, the commands, and nearly all of `formats.md`, which the second verifier checks.

## Found and fixed

Each had a test that failed first, and has an entry in [bugs.md](bugs.md).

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

- Four servers and one checkpoint whose sealed time is months too old can have all before it called expired, with the
  verdict intact. The threat model says so now.
- A thief can date a faked crash just before a window, which is then intact although unsaved entries in it were destroyed.
  A rebuild of the whole life shows the crash. That is in the threat model too.
- A thief chooses the cluster file version in a checkpoint, and receipts for it count under every signing key since. Seven
  servers' keys of any generations therefore make a rival look saved.
- If a host goes on writing after its memory was copied, the copy can sign a header at the end of an epoch that has no
  close, and later saved entries become `inserted` (R21). They are exported apart, not lost.
- The price of the first two fixes: with three liars *and* a fourth server down, liars can make a rebuild check bad
  signatures in every epoch, or read a whole life for a window. That costs time, in a run that is incomplete anyway.
- A rebuild looks at 32,768 headers of one epoch from a server, and a thief with three servers can give honest ones 57,344.
  The true batches come first, but the verdict is then at best incomplete.
- `HostStats.SavedThrough` passes over batches of an earlier run that were given up as expired. `OnSaved` and `Wait` do not.
