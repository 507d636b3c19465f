# The largest batches are never repaired over a very narrow link

Fixed.

**How it showed.** On a simulated link of 1 Mbit/s with a deep buffer, a server lacked batches of 1 or 2 MB. After five minutes it had stored none. Nothing was lost, and the server did not count towards the margin.

**Cause.** Four shares of one such batch are 8 to 16 s of that link. Pings queued behind them and ran out of time, and the end of the round gave up the fetch.
A visit's patience was too short as well, and could not grow, since each round begins with the least.

**Fix.** When an epoch is [fetched bit by bit](large-epoch-on-a-narrow-link.md), the go that is under way outlasts its round. What it brings proves itself and is stored, and the old round concludes nothing from it.
Such a go does not give up while it awaits four peers, since one of those is honest. A first pass that knows of fewer than seven holders now leaves the epoch to the next pass before it fetches anything.
Otherwise [one liar among the first four lists](liar-and-a-narrow-link.md) made every round end in vain. The 12 MB now take a little over two minutes, where the link needs 100 s.

**Cost.** None on a link that repair has not flooded. On one that it has, each first pass with few holders fails once, and a go can wait a minute for four peers that all stall. Rounds still end there while a large batch is on its way.

**Tests.** `TestTheLargestBatchesAreRepairedOverAVeryNarrowLink` and `TestALiarCannotKeepTheLargestBatchesFromAVeryNarrowLink` in `internal/server` (tag `slow`).
The first was wrong as it stood: its six batches had 2,133,248 bytes each, which is more than a batch may have, so no peer offered them and no fix could pass. It now has the same 12 MB in seven batches, with the same limit, and fails without the fix.
Those are an eighth short of the limit, so `TestFullBatchesAreRepairedOverAVeryNarrowLink` has six that are within 1% of it.

**Found by** a tester of repair over narrow links.
