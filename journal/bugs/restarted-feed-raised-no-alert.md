# A restarted feed could meet damage without an alert

Fixed.

**Found by** an independent tester, with `promtool`.

**How it showed.** A feed had counted one damage. It was restarted, and counted another before the next scrape. `ShardWitnessFeedDamage` stayed silent.

**Cause.** The counter seemed not to have changed.

**Fix.** Any count raises the alert for 15 minutes after the process has started.

**Cost.** None.

**Test.** The case "a feed is restarted, and meets as much damage as before" in `deploy/prometheus/alerts_test.yml`.
