# A rebuild can wait for liars about 40 s longer than it should

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** With three silent liars and four servers down, a long rebuild can take about 90 s to give up, where it should take a minute.

**What to do.** Wait, or bring another server back.

**Breaks.** 43.

**Shown by.** `TestQuestionsThatStandInLineEndWithTheAccount`, in rare runs. It keeps its limit of 65 s under the mark, and fails in any case beyond 105 s.

**Found by** a whole run of the tests at f5ad1e9a, in which it took 91.9 s on the fake clock. It had passed in the three whole runs before.

**Evidence.** Two hundred further runs took 48.7 to 59.1 s, mostly in steps of 0.8 s, and eight at 42feac1f took 53.5 or 55.1. The account's code is the same in both, so the bug is probably older. That is not shown.

**Cause.** It is not traced, and depends on the order of goroutines. The excess of 38.4 s is 48 such steps. So we suspect that each chunk still gives the liars a short wait once the account is spent, and that more chunks then ran one after another.

*Wrong guess:* that true shares of the three honest servers earn the account back. Shares earn only once four decode, and in none of those runs was the account credited for a proof, forgiven, or found free.

**What is left to try.** Run the test on the runtime that repeats, with many seeds, and count the chunks that wait for memory.
