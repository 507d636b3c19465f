# A second verifier, from the documents alone

**Part.** Doubting.

**Subject.** A verifier from the documents alone.

**Status.** Stands.

**The problem.** A court's expert should not have to trust the program that made the evidence, so `formats.md` and
`evidence.md` claim to be enough to write another. Nothing had tested that claim. And `rebuild` and `verify` share their
code, so their agreeing shows little.

**The method.** [`verifier/`](../verifier) was written without reading any of the product's Go. Where the documents
were silent, the Go program was run and its output looked at, and the answer went into the documents.

## What held

All 68 test vectors passed at the first run, HPKE and Shamir included. So did the first real bundle. The
algorithm of the verdict needed no correction: in no comparison below did the two differ on which entries are valid, on a
deciding finding or on the verdict, except for the blank of life 0 further down.

## Real bundles were not enough

Honest and hostile clusters give no fork, insertion or expiry, and the attack tests' 611 bundles hold one fork and one
expiry. A changed byte only ever tests the record's signature. So `forge.py` holds every key, and signs random mixtures
of rivals, twins, bad tags, lacks, floors, windows and broken fields. Of its first 100 bundles, 29 had a fork.

| | bundles that differed |
|---|---|
| first run | 194 of 400 |
| C1 controls escaped in `jsonl`; `expired` for a whole life; the range of a `clock` finding | 22 of 400 |
| `rejected-share` cut to the window; which receipts a `clock` finding goes by | 15 of 2,400 |
| when that finding is inside the window | 0 of 6,400 |

Every one of these was something that the documents had left out. The findings that leave the verdict alone had a reason
each but no numbers, and the first guess at their numbers was wrong for `clock`, `expired` and `rejected-share`. Section 5
of `evidence.md` now has them. It was fitted to the Go program's behaviour, so there the two are not independent.

To see how much the random bundles notice, each comparison and each operand of `and` and `or` in `life.py` was changed in
turn: 189 mutants. About 300 bundles, which is what the test runs, told 166 from the original, and 2,000 told 180. Those left
include the bound of 4,096 pieces and three exact equalities of times. Nothing compares the bounds on a report's findings.

## What else was missing or wrong in the documents

- `jsonl` was not specified, though a report gives its hash. Nor was it said that `witnessed` is the checkpoint's time,
  or that absurd times are shown as the years 2 and 9999. That is now section 6.
- "Nobody but its investigator can edit a bundle" was too strong. The holder of any grant for the host can sign an edited
  one under that grant, even a revoked one. Only the name, and a caveat in the report, show it.
- Whether a starting server's statement counts towards floors and lives (it does), and what is on standard output when a
  bundle is refused.
- R21 reads as if a number that two epochs claim is never valid in the later one. After a fork it can be: 67 of 2,729
  random bundles had a valid entry inside the range of a `fork`. The verdict is `damaged` there anyway, so the rule stays
  and is now written down.

That last one came from checking the algorithm against itself on those 2,729 bundles, since an error in the specification
would be in both verifiers. The other checks found nothing: entries rise strictly; every number missing below a valid entry is in a
finding; a window of numbers gives just those entries of the whole, and is never intact over damage; a window of time that is
intact, with no `clock` finding, gives all the entries that claim it.

## Where the two still differ

All are inputs that no part of ShardWitness writes, and none makes an entry valid.

| input | Go | Python |
|---|---|---|
| a cluster file with `"Name"` for `"name"`, or with a field twice | takes it; the last counts | refuses |
| a cluster file with `.000` in a date | takes it | refuses |
| a cluster file with `true` for 1, or `0` for an empty list | refuses | takes it |
| a signed blank of life 0 | `open-end` in life 0 | refuses |

The first matters a little: a file can show a person one authority and give the program another.
