# The watcher showed a stopped host as `running` while only three honest holders answered

Fixed.

**How it showed.** With seed 95217, at e34ad817, all five hosts stopped cleanly while three servers were down. Those came back, one holder was killed, and three others lied by `truncate`.
Five seconds after the last stop, `watch` had all five as `running`. `hosts` had them as stopped.

**Cause.** The watcher wanted four claims of a stop. But any seven servers are sure to include only one honest holder of a saved record.

**Fix.** A signed fact needs no vote. Each server that claims a stop, or a start after one, is asked to show it, by the same code that `hosts` uses. That code also keeps a liar
with a stolen registrar's key from signing a stop of his own. A server that fails to show something is asked no more in that look, so inventions cost at most 128 checks.

**Cost.** None while the servers agree, and the host's last epoch had no trouble. Otherwise six signatures for each server that shows a stop, once.

**Test.** `TestAWatcherTakesAStopAndAStartFromTheirOneHonestHolder`, in `test/attack`.

**Found by** the promise check.
