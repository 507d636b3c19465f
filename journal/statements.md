# Statements from summaries

**Part.** Keeping.

**Subject.** Finding a window in 90 days of one host.

**Status.** Stands.

## The problem

A statement read all 85,000 rows of a host, whatever the window. It was priced at 16 µs and took 90 to 171 ms, so any grant or peer could use up a server.

## The options

| Option | |
|---|---|
| A key for each chapter that says which epochs are held | A loss would have to narrow it, in step with every crash and repair. Not built. |
| Summaries in memory | 40,000 hosts have 20 million chapters. Not built. |
| A search by halves | Clocks step and thieves lie, so times do not rise. It would be wrong. |
| **The chapters' existing bounds, and the stretches for what is held** | Chosen. Both were already kept true through crashes and losses. |

The keys gained the entry numbers. A key of e74b3cf8 has none, and so admits all. Nothing is migrated: such a chapter is still skipped by its times, and otherwise its rows are read.
The same test of bounds is then made for each epoch, so indexes are read only where an edge of the window lies.

`go test ./internal/server/store -run - -bench Statement -days 90`, one run of each on a shared machine, with warm caches:

| Processor time, ms | Before | After |
|---|---|---|
| The last hour | 97 | 0.9 |
| An hour of 60 days ago | 102 | 1.4 |
| A third of the life, by numbers | 101 | 1.2 |
| All of it | 91 | 0.5 |

The asker now pays as the reading goes: 0.2 µs for a key, 1.5 for a row, and 16 for an index with 0.5 for each piece that it can have.

## What remains

A chapter with a hole has its rows read if it lies in the window. So while a disk is lost, a statement about a whole life takes as long as before.

## How it is tested

Random stores with holes, rivals, stepping clocks, cuts, purges, rot and lost segments are compared with an answer from the indexes alone, which the old walk passed too.
That caught five of six planted faults. The sixth took one row's bounds for those of an epoch that goes on in another file, and got a test of its own.
