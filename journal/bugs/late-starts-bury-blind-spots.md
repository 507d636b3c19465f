# Late starts pushed the blind spots that matter out of a search's list

Fixed.

**Found by** an independent tester.

**How it showed.** With a `--since` before the hosts' enrollment, 18 of the 20 lines said that a host had begun late. The 45 that were left out had the only `source` and `refused` findings.

**Cause.** The list was sorted by verdict alone, and all three kinds leave a rebuild `intact`.

**Fix.** Blind spots are sorted by their gravity, and then by their length. Late starts share one line, and take no row of the page. Those left out are counted by kind.

**Tests.** `TestLateStartsTakeOneLineAndTheWorstComesFirst`.
