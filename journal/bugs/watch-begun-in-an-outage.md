# A watcher that began in an outage missed what was saved when that ended

Fixed.

**Found by** an independent tester.

**How it showed.** A log was wiped and an emitter crashed while the watcher waited for seven servers. It told of neither. That breaks promise 138.

**Cause.** It began with each host's last epoch as of the first look that went well.

**Fix.** A trail begins at the last epoch that four servers had received before the watcher began. If the list does not show that epoch, the watcher looks back in steps that double.

**Cost.** A few questions for each life that has opened an epoch since. After an outage, the start of the epoch that was open when the watcher began may be told, since servers date only an epoch's newest part.

**Test.** `TestAWatcherThatBeginsInAnOutageTellsWhatCameSince` and `TestATailAndAWatcherTellWhatARebuildFinds`.
