# A new life that starts with an old clock and no network hides the stop before it

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If a new life starts with an old clock and no network, a window that begins in the stop before it is `intact`, and neither a rebuild nor a search names that stop.

**Breaks.** 26, 80.

**Shown by.** `TestAWindowThatBeginsBetweenTwoLivesNamesTheStopDespiteAnOldClock`.

**Found by** an independent tester.

**Evidence.** It was shown on the programs, in three runs of three. A reinstalled host was down for 150 s, and booted with its clock an hour behind. The clock was put right, and the network came 130 s later.
Windows that began 130 s and 50 s before that start had no finding but `new-life`. The same clock hides the late start of a first life.

**Cause.** `reportRecording` ends the stop at the time that the next life claims. `dateEarlierStop` checks such a claim against receipts, but [only within one life](stop-hidden-by-an-old-clock.md).

**What is left to try.** Date each life's start by its first checked receipts too, or by its sealed uptime. No fix has been tried.
