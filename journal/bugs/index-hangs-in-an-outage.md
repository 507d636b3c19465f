# `index --until` never ended if servers went away while it worked

Fixed.

**Found by** an independent tester.

**How it showed.** Four servers were killed once one host of an hour was done. The indexer was still running 150 s later, although its guide promises exit code 3.

**Cause.** It waited for its ticket to be saved, and at its start for its stream to open, with no bound.

**Fix.** With `--until`, each of those waits ends after a minute, and the indexer exits with 3. The ticket stays in its spool, and the next run saves it.

**Cost.** An outage of over a minute ends such a run, which must be started again.

**Tests.** `TestAnIndexerWithAnEndGivesUpInAnOutage`.
