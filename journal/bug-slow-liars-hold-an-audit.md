# Slow liars hold up `hosts` and `audit` over one unsaved batch

Open.

**How it shows.** A dead host's last batch is on three honest servers, and three others answer slowly. Both commands then take about a minute, with seven honest servers ready and twenty entries in all. That breaks promise 43.

**Cause.** By reading: `chunk.review` waits out a liar's listing and then its share, one host never uses up the run's allowance in `chargeWaste`, and `retryUnfinished` does it all again.

**What is left to try.** No fix has been built yet. Give each server one deadline for each host, try no host again that seven ready servers answered for, and have these two commands wait for nobody once seven are heard.

**Test.** `TestSlowLiarsCannotHoldUpAListOrAnAuditOverAnUnsavedBatch`. Expected to fail.
