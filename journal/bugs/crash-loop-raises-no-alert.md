# Servers in a crash loop raised no alert

Fixed.

**Found by** an independent tester.

**How it showed.** Three servers were killed every nine seconds, and restarted. For 16 minutes there was no margin of saved entries, and no alert fired.

**Cause.** The alerts about a server waited for one state to last, and each missed or successful scrape reset them. None looked at restarts, or at whether the server counted towards the margin.

**Fix.** `ShardWitnessKeepsRestarting` counts the restarts of each program. `ShardWitnessServerOutOfMargin` goes by the same judgement as `status`, over a window that missed scrapes do not reset.

**The same mistake elsewhere.** No metric mirrored `/readyz`, so an emitter that waited for an enrollment raised no alert either. Every program now exports `shardwitness_ready`, from the function behind that page, and `ShardWitnessEmitterNotReady` reads it.

**Test.** The cases with restarts and with a waiting emitter in `deploy/prometheus/alerts_test.yml`.
