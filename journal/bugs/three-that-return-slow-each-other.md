# Three servers that return together slow each other's repair

Fixed.

**How it showed.** The case of three servers on tight links in `TestRepairFillsWhatLinksHaveToSpareAndNoMore` missed its limit of 18 s in 2 of 18 runs. The makers' links allow about 9 s.

**Cause.** There were two, and both come from peers that lack the same shares.

- A pass that began with six lists took only those six for holders. If two of them had been away too, four peers did all the making, and three stood idle.
- A maker that asked such a peer for its share got an empty answer at once. Its hedge then took the peers that were sending for late, and it asked all the others too.

**Fix.** The peers without a list are taken for holders whenever fewer than six are known to be. A maker's hedge goes by the first answer that has something. The test is unchanged.

| On the fake clock | Runs | Least, median and most, s |
|---|---|---|
| Before | 18 | 13.1, 15.6, 22.8 |
| The first change | 20 | 13.1, 13.7, 16.3 |
| Both | 20 | 11.7, 12.3, 13.6 |

The second change was not timed alone.

**Test.** `TestSixListsWithFourHoldersDoNotLeaveAllMakingToThose` and `TestAHedgeThatIgnoresEmptyAnswersGoesByTheFirstFullOne`.

**Found by** repeating the tests.
