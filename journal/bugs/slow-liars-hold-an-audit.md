# Slow liars held up `hosts` and `audit` over one unsaved batch

Fixed.

**How it showed.** A dead host's last batch was on three honest servers, and three others answered slowly. Both commands then took one to two minutes, with seven honest servers ready and twenty entries in all. That broke promise 43.

**Cause.** Each of the three could have been the batch's fourth holder. So its listing was waited out, and then its share. A second reading of the epoch did that again, and so did the round's second try at the host.

**Fix.** Once seven servers have given statements, up to three that have run out of time with a question about a host are *out of time* for that host. Their listings are no longer waited for.
An audit, a second reading and a round's second try still ask them, but give them only about as long as the others took. A rebuild's first reading gives each of their questions for shares a full try, since entries may depend on it.
It used to give three, which took up to 57 s with real processes. Now it repeats a slow try only if the server was not out of time before. And a server that has wasted 10 s on a host
counts as out of time too, since liars could otherwise answer just in time, with none of the shares that they had listed.

**Cost.** If an honest server has run out of time once, is much slower than the others, and is the fourth holder of something, an audit of that host is `incomplete`. So is a round's second try. A rebuild is `incomplete` if such a holder stalls twice, where it took three times, or if its disk stalls once for over 20 s, where it took 30 to 40. The next command starts afresh.

**Many unsaved epochs.** An audit takes about 11 s in this case and is `incomplete`, because [the batch may have been saved](unsaved-batch-is-incomplete.md). On a simulated clock, a rebuild over one unsaved epoch took 20 to 46 s with nine kinds of liar.
But liars who stall only on questions for data pass every challenge, and were heard out for each unsaved epoch, four at a time. That came to 182 s for the 64 that a dead host can leave.
[One account for the run](../one-account-for-waiting.md) now ends that after 44 s.

**What was tried for that.** We built a rebuild that hurries a server once it has stalled on four questions for shares. The test then passes, but an honest fourth holder, which a thief has made choke on six epochs, loses the seventh its entry (R18).
`TestAFourthHolderThatChokesOnManyEpochsStillGivesTheNext` shows that. To lose a saved entry is worse than to wait, so the change was taken out again.

No other rule can do much better. Such a holder may answer for any one of 64 epochs after 9 s, and for none of the others. Until then it looks like a liar, so every epoch has to be given that long.
A server is sure to run only four reads for one investigator, so a fifth question could use up its try while it waits. To hear it out over 64 epochs therefore takes 160 s, and the account says `incomplete` before that.
`TestEpochsThatChokeAHolderDoNotTakeAllItsPlaces` shows the honest holder.
Asking one by one and side by side brought the 382 s down to 102. The rest came from not halving the open questions after a stall on an idle link.

**Tests.** `TestSlowLiarsCannotHoldUpAListOrAnAuditOverAnUnsavedBatch` in `test`. `TestLiarsAreHeardOutOnlyOnceOverWhatWasNeverSaved`, `TestSlowLiarsCannotHoldUpARebuildOverAnUnsavedBatch`,
`TestSlowLiarsCannotHoldUpARebuildOverManyUnsavedEpochs`, `TestLiarsWhoNeverRunOutOfTimeAreHeardOutOnlyOnce`, `TestAFourthHolderThatStallsOnceLosesNothing` and `TestAServerThatWasHeardOutInVainStillCountsInASecondTry` in `internal/investigate/gather`.

**Found by** someone whom this entry did not record when it was written.

**Beside only four honest servers.** Only the liars can then make up the seven of R18, so each is waited for until it has used up its allowance for the run. On a simulated clock, twelve small hosts in turn took 20 s beside `garbage`, 66 s beside `mixed`
and 83 s beside `slow`, nearly all of it on the first hosts. Liars who answer promptly cost nothing. `TestLiarsBesideFourServersCostARunABoundedTime` holds the last to ten times the patience. A shorter wait would call hosts `incomplete` behind slow honest servers, and was not tried.
