# Seven liars hold a rebuild for longer than its account of waiting

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** With seven servers taken over, a rebuild of one small host took up to 96 s. It ended, and gave no wrong answer.

**Breaks.** 43.

**Shown by.** `TestSchedules`, with seed 119.

**Found by** `TestSchedules`, once it had a limit of 75 s for each rebuild.

**Cause.** When a chunk ends early, all its later epochs are fetched again: 1 to 33, 3 to 33, 4 to 33 and so on. Those fetches succeed, and the account is hardly charged for them.

**What was tried.** The limit was lifted for rebuilds with too many liars. A review called that an eased judge, so it is back, and this one seed is marked.
Having `sweep.pass` ask for at most twice as many epochs as the last chunk settled left the trace unchanged, so the repeated fetches come from elsewhere.

**What is left to try.** Find that place, and bound the epochs that are fetched in vain by those that are settled.
