# `watch` told of two restarts for one

Fixed.

**Found by** an independent tester.

**How it showed.** An emitter started and stopped within an outage, and the watcher wrote `restarted` twice.

**Cause.** Receipts that come too late for a stop get an epoch of their own, and any epoch after a stop was a restart.

**Fix.** That epoch has no entries, and its stop bears its checkpoint's time, which no run's does. If four servers outline it so, it is no restart. If four outline a run, it is one. In doubt it is told at the next look.

**Cost.** A restart of which only the checkpoint is saved, or which under four servers show, is told one look later.

**Test.** `TestAWatcherTellsOfOneRestartForEachRun`.

**Wrong guesses.** A signed stop from one server would have been quicker. But a thief has the key for that, and with one liar could have hidden a true restart.
