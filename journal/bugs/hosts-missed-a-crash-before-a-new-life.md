# `hosts` did not list a crash that a reinstallation followed

Fixed.

**Found by** an independent tester.

**How it showed.** An emitter was killed, and its host got a new life. The column LATELY was empty for both lives, although it lists a clean stop. That breaks promise 27.

**Cause.** The column went by the audit's count of interruptions, which has only the crashes after which the same life goes on.

**Fix.** A life that has an open end, and was lately followed by another, says so in its own row. A rebuild names that open end, and gives it no length, since the earlier life might have gone on.

**Cost.** None.

**Test.** `crash-before-a-new-life.txtar` in `test/operator`.
