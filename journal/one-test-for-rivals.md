# One test for rivals

**Part.** Keeping.

**Subject.** One rule where there were three, and a lock that waits for no commit.

**Status.** Stands.

## The problem

Three places said what a rival is: the server before a receipt, the check of what a peer shows, and the emitter before it stops.
Each was written for its own data, and nothing showed that they agreed. The argument that two rivals cannot both be saved needs
the test to be symmetric, and none of the three had a form in which that could be said.

## Where they differed

| | server | peer check | emitter |
|---|---|---|---|
| Another checkpoint for the epoch, or another batch at the position | yes | yes | yes |
| A later epoch starts below the offer's end | yes | yes | yes |
| An earlier epoch ends beyond the offer | only for a checkpoint | yes | yes |
| Batches of one epoch, at different positions, that do not chain | invalid, if neighbours | no | yes |
| An epoch that the host has not reached | no | no | yes |
| A rival checkpoint, shown with a badly signed header | | counted for nothing | counted |

None of these was a way to save two rivals.

- The server need not compare a batch with earlier epochs, since a batch is saved only with its checkpoint. A test goes through all
  pairs of short chains, and finds that the pairs which a server compares are enough.
- The emitter asks a wider question: not whether both can be saved, but whether it can have written both. That is now a second
  function, built on the first.
- In the last row the emitter was right. No honest server showed such a pair, so the peer check lost nothing.

`conflict.Between` compares two parts of four fields each. Across epochs the whole rule is that numbers never go back.

## No waiting under a stream's lock

Outlines say at once that there is a rival. Showing it takes the disk, and so perhaps a commit. The server waited for that with the
stream locked, and on a full disk everyone who looks at all streams waited too. These options were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| Keep the headers in memory until they are durable | Every honest batch would pay for a copy that only a rival needs. |
| Unlock, wait, and search again until the epoch is durable | A thief who keeps writing makes that fail. One such bid fails a peer's whole question, with the bids of honest hosts in it. |
| Name suspects under the lock, and read them without it | Chosen. A peer's question takes the lock once, and always ends. |

Only one kind of suspect can prove false: a badly signed header with the numbers of a later checkpoint. The offer then searches again, since a
true rival may have come meanwhile. After four attempts it is put off, which only the stream's own keys can bring about.

Forgetting an epoch after damage had the same wait. The epoch is now marked, takes no more records, and is unloaded once it is durable.
The lock is still held while an outline or a fingerprint is read from the disk. Such a read ends by itself.

## What it cost

`test/oneserver`, with 10,000 hosts and 50,000 shares a second for 8 s, in six alternating pairs **on a busy machine** (load 12 to 148).
It compares 60abec0 with 505a15f, between which the ledger and the committer also became packages.

| | before: median (range) | after |
|---|---|---|
| Processor time for a share, µs | 18.6 (14.5 to 20.3) | 18.2 (17.2 to 19.6) |
| Wait for a receipt at p99, ms | 13.6 (11.5 to 53.3) | 11.9 (11.5 to 83.4) |

No difference shows, and the runs are too noisy to show one of 5%. The `peak` workload was not compared.
