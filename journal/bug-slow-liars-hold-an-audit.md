# Slow liars held up `hosts` and `audit` over one unsaved batch

Open for a rebuild, and fixed for `hosts` and `audit`.

**How it showed.** A dead host's last batch was on three honest servers, and three others answered slowly. Both commands then took one to two minutes, with seven honest servers ready and twenty entries in all. That broke promise 43.

**Cause.** Each of the three could have been the batch's fourth holder. So its listing was waited out, and then its share. A second reading of the epoch did that again, and so did the round's second try at the host.

**Fix.** Once seven servers have given statements, up to three that have run out of time with a question about a host are *out of time* for that host. Their listings are no longer waited for.
An audit, a second reading and a round's second try still ask them, but give them only about as long as the others took. A rebuild's first reading hears them out as before, since entries may depend on it.

**Cost.** If an honest server has run out of time once, is much slower than the others, and is the fourth holder of something, an audit of that host is `incomplete`. So is a round's second try. The next command starts afresh.

**What remains.** An audit takes about 11 s in this case and is `incomplete`, because [the batch may have been saved](bug-unsaved-batch-is-incomplete.md). A rebuild takes 20 to 50 s, and longer if the unsaved epochs are too large to be fetched together.
With real processes on a crowded machine it took up to 57 s, which still breaks promise 43: a first reading gives one slow liar three tries. One try has not been attempted, and risks `incomplete` for a slow honest holder.
`TestSlowLiarsCannotHoldUpARebuildOverAnUnsavedBatch` shows that, and is expected to fail.

**Tests.** `TestSlowLiarsCannotHoldUpAListOrAnAuditOverAnUnsavedBatch` in `test`. `TestLiarsAreHeardOutOnlyOnceOverWhatWasNeverSaved` and `TestAServerThatWasHeardOutInVainStillCountsInASecondTry` in `internal/investigate/gather`.
