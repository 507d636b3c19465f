# The shape of a rebuild

**Part.** Rebuilding.

**Subject.** Gather, prove, fold, and the packages that they became.

**Status.** Stands.

## The problem

A rebuild must never return a false entry, and three liars must not be able to raise an alarm, slow it much or fill its
memory. It reads up to 129,600 epochs over links with 30 ms round trips, and a third party has to reach the same verdict
offline. Most of the choices below were made by argument before any code was written. Where a test or a figure decided,
this says so.

## Three parts

Gathering does the I/O, the judge proves one epoch, and the fold decides how epochs fit. The last two are pure, and the
evidence is simply their input. So `verify` has no verdict logic of its own, and the fold's tests run through the
evidence and compare both reports field by field. Purity also makes exhaustive tests cheap: all 4,200 splits into three
liars and four holders, all 1,023 sets of silent servers, and all 512 ways to lose the parts of three epochs.

## One rule for all that is unsigned

Statements and outlines can lie in many ways: a far head, thousands of lives, an early start, phantom epochs. Considered:

- *Check each claim with its claimant.* Thousands of invented lives cost thousands of round trips to a slow liar.
- *Give each server credit for false claims, then drop it.* Ten servers that spoil a hundred checkpoints would all be
  dropped, and the untouched entries after them lost.
- *Chosen: go on once seven servers claim nothing that has not been looked at.* Any seven include an honest holder of
  whatever was saved. With seven honest servers up, a liar's claim then costs nothing, and nobody waits for it.

Only when an honest server is slow or down does a claim by three or fewer matter. If following it would be costly, its far
ends are checked against signatures first. A server that fails is treated as silent, not as a proven liar: it may be
honest, and hold a thief's badly signed header.

## Chunks, not streams

One long fetch from each of four servers needs no planning, but ties the speed to four connections and makes changing
servers awkward. It was not built. Chunks of about 2 MB are fetched side by side instead. Outlines give no sizes, so sizes
are guessed from earlier chunks; a chunk that passes its bound is cut off and finished when its turn comes.

Until servers have delivered, a chunk asks seven of them, so three slow or lying ones cost no extra round trip. At first
all chunks started at once (b48067f). Now four go ahead, and the rest start when the first is done (97b031e). Quiet 32-core
machine, loopback, three `mixed` liars, the last hour of a day (197,500 entries), nine runs each:

| | least | median | most |
|---|---|---|---|
| all at once | 0.40 s | 0.45 s | 0.82 s |
| four ahead | 0.30 s | 0.37 s | 0.42 s |

With 30 ms round trips the wait costs one more fetch in a row. That was not measured.

## Where R20 and R22 leave a choice

- **A last batch that seven servers offer and that does not decode is `altered`**, not an open end. Seven offers include
  four honest shares, so three liars cannot cause it, and the report can give both numbers. With four to six offers it
  stays an open end.
- **A clean stop is not intact if four statements name a later epoch.** The attack tests first expected `intact`, since
  nothing signed follows. But the statements are all that "nothing follows" rests on, and the same check catches a
  bundle whose last epochs were left out.
- **A life that a later life shows to have existed, and of which nothing is found, is an open end.** The first version
  did not mention it; an attack test in which ten servers hide life 1 asked for it. The price: a host that was enrolled
  twice before it ever wrote is never `intact`.
- **A signed header that does not open still keeps its numbers** against later epochs. Otherwise a thief's fake crash
  would pass while one holder of the true batch is down.

## Wrong guesses

- *A life that has wholly expired can be called intact, if four servers attest it and the window is recent.* That landed,
  and writing the algorithm down for docs/evidence.md showed that ten servers could say it of any life. Such a life is now
  open. The store keeps each life's last epoch, so honest servers never say it.
- *The checkpoint at the floor is always old enough.* Not if the host was off across the horizon: see bugs.md.
- *Clocks run backwards by seconds or not at all.* A tolerance of 1 s missed a thief's backdating in the attack tests. It
  is now 1 ms.
- *Four equal outlines can stand in for a signature* when finding the first number before a time window. They cannot; see
  bugs.md. It was the one place where the rule above had been bent.

## Later: rules that can be found

The fold had grown into one type of 30 fields that embedded its parent, in the same package as the network's clients, and
R18 was spelled out as a comparison with seven or four wherever it was needed. The judge is now `internal/protocol/proof`, the fold is
`internal/protocol/verdict`, and the counting is `internal/protocol/quorum/union.go`. A dossier is now called a signed epoch.
The simulator's trace of twelve schedules and the comparison with the second verifier were the same before and after.

- *The report's types* could have stayed in `rebuild`, with copies in `verdict` and code to convert them. They are aliases
  instead, so there is one definition. The price is that `go doc rebuild` no longer lists their fields.
- *`Finding.IsTail`* reads a field that JSON does not carry. A new JSON field would have changed the report's format for one caller,
  which has the report in memory.
- *A wrong guess:* that the trace would only change with behaviour. It changed when a small map was replaced by a slice, because each new
  map draws from the generator that also decides a `select`. With the same maps made at the same moments, it was the same again.
