# A rebuild that is paused during its start calls ready servers silent

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** A rebuild with an outdated cluster file that is paused for 25 s during its start can say `incomplete`, although ten servers are ready and all entries came back. Run it again.

**Breaks.** 21, 37.

**Shown by.** No marked test yet.

**Found by** an independent tester.

**Evidence.** It was shown on the programs, in 20 of 60 rebuilds in each of two runs. Pauses of 5 s never showed it, nor did 420 paused commands with a current cluster file.

**Cause.** By reading, the handshake's deadline of 20 s and that of `learnFile` run on during the pause, and `failedAtOnce` allows no second try after a long one. Why it takes a newer file has not been traced.

**What is left to try.** Ask again after a try during which the process was paused, as `fetch.watch` allows for pauses. No fix has been tried.
