# The watcher shows a stopped host as `running` while only three honest holders answer

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If a host's clean stop is on seven servers, of which three lie and one is down, `watch` can show it as `running`, with no warning. Nothing is lost.

**Breaks.** 81.

**Shown by.** The scenario `last-four` of `make promises`. It has no marked test yet.

**How it showed.** With seed 95217, at e34ad817, all five hosts stopped cleanly while three servers were down. Those came back, one holder was killed, and three others lied by `truncate`.
In the 18 s of that fault, 20 checks failed. The one look that we read, five seconds after the last stop, had all five as `running`, each since about the time of its stop.

**Cause.** It is not traced. We guess that the stop is seen, and does not count while four servers do not supply it. The run did not show whether the hosts become `silent` in the usual time.

**Found by** the promise check.
