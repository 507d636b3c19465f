# A test's own questions waited behind its attackers

Fixed.

**How it showed.** Under the race detector, on a busy machine, `TestNoAttackStopsAServerOrTakesItPastItsMemory/fragments` failed with `Get ".../metrics": EOF`.

**Cause.** The test was wrong, and the server had not stalled. The attackers are up to 4,500 goroutines of the test's process, and the detector makes their handshakes
and hashes slow. Any other goroutine there waits for seconds at each step. So the test connected to the metrics port, and sent its request only after the
ten seconds that the server allows for that.

To force it, build the test with `scripts/race -tags integration -c`, and run that case with `-test.cpu 1`. Once the attack has begun, move only the test's process
to a core with seven busy loops for 30 s. A trace of the request then showed it sent 10.0 s after the call began, and the same error. Meanwhile `curl` asked the same
server 124 times, and never waited for more than 5 ms.

`-test.cpu 1` alone showed a second way to fail. The test went on waiting for a restarted server that had been ready for over a minute. It gave each try one second
to connect, and three to be answered, while each of its own steps took about two.

**Fix.** The attackers' process no longer asks anything that has a short deadline while they attack.

- A process of its own fetches the metrics. It asks once, on a new connection, and any error fails the test. It must now also read the whole page, within the test's patience.
- `swlab wait --thief` waits for the restarted server. It runs the code that the test ran, with the same limits.
- The lab's wait for a server to listen keeps its two minutes, and no longer limits each call to one second.

The attacks, the checks and the product are as they were.

**Cost.** One short process for each reading of a metric.

**Test.** The forced run above, which fails before the fix and passes after it. It takes over a minute and moves processes between cores, so it is not part of the suite.

**Found by** someone whom this entry did not record when it was written.
