# Some hangs and slow runs are not traced

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** Under heavy load, commands have taken over a minute, a refill has crawled at 40 entries a second, and one run of a benchmark never ended. No cause is known.

**What to do.** Send the process `SIGQUIT`, report the stacks that it prints, and start it again.

**Breaks.** 40, 42, 43.

**Shown by.** No marked test, since none of them has been repeated.

**Found by** the benchmarks and the promise check.

**Evidence.** See [the benchmark](../cheap-gains.md#what-is-not-explained), [the commands and the refill](../promise-check-on-own-cores.md), and [the tests that have timed out](../tests-that-fail-by-chance.md).

**What is left to try.** Have every run that is out of time leave its stacks.
