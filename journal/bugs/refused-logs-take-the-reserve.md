# Logs that were refused for lack of descriptors took the reserve for a moment

Fixed.

**Found by** the case `descriptors` of `TestLogsThatComeBackOrChangeUnseenAreNoted`.

**How it showed.** Under `ulimit -n 256` it once saw 198 logs open, where 192 may be. In one of 20 more runs `emit` ended, probably for lack of a descriptor for its spool.
With 512 logs, the kernel's reports showed 213 to 223 open at once, in each of ten runs.

**Cause.** [The bound](logs-use-up-the-descriptors.md) was checked after a log had been opened, and any number of followers could be at that point.
Nothing at all bounded what they open for a moment: folders that they list, the steps of a path, and files whose text they compare.

**Fix.** All of that now needs a loan from `descriptors.Borrow`, and waits for one. The loans come to a sixteenth of the limit, and what stays open has to be that much lower.
So logs never hold more than three quarters, and logs and clients together leave an eighth. Nobody borrows twice, so the waiting cannot go round in a circle.
Up to 32 watches of removed logs [are not checked](refused-watch-is-forgotten.md). A log's number is now checked before its links and the private folders, which makes a refusal cheap.

**What failed.**

- During a shortage, logs were opened one at a time. In one of ten runs, 128 entries had not been saved after a minute. We did not trace that.
  A guess: each log's first line tries every older refused log, and each of those tries went through all the dear checks under the one lock.
  With loans, the case passed 100 runs of 100 in at most 1.2 s, 30 under `scripts/race`, and 30 in at most 6.2 s with the programs built for the race detector.
- The case was eased to 192 logs for a while. It has its 256 logs and its bound again.
- We did not build a count of the open logs. It would have left out the folders and the steps, and every place that closes a log would have had to keep it.

**Cost.** Logs and clients each get a sixteenth of the limit less. Under a limit of 1,024, logs keep numbers below 705 in place of 768.
A call that hangs [loses its loan after five seconds](hung-calls-keep-their-loans.md).

**Tests.** `TestAFollowerOpensNothingWithoutALoan`, and `TestRefusedLogsNeverHoldTheReserveOfDescriptors` on the real programs.
