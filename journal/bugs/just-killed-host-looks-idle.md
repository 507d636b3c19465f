# A search exited with 0 and no hit for a host that was just killed

Fixed.

**Found by** the fix that gave [each host its own end](killed-host-shortens-a-search.md). It first stood as a limit, and a review asked why the search does not wait.

**How it showed.** With `--since` alone, a host that was killed in the last minute left a search at exit code 0, with no blind spot.

**Cause.** A host with nothing to log seals once a minute. Until that seal is due, the servers hold the same bytes whether it runs and is idle, or was killed and an intruder has logged in since.

**Fix.** A search that would end `intact` with no hit waits until each running host has sealed anew, or is overdue. An earlier seal does not count even if it claims a later time, since a clock may be ahead. It then proves the rest of each host's window.
A host with anything to show there is searched again, up to the common end. One whose seal has not come is `open`: the first fix forgot that, and an independent tester showed that a last seal can prove an end which lies a second before the search. So a proof of absence reaches the moment of the search on every host.

**Cost.** Such a search takes up to 70 s longer if some host is idle, and a second or two if all are busy. The wait begins after the first reading. It says at once that nothing has matched so far. Each host costs one more short rebuild.

**What was not chosen.** To wait before every search is ten lines, but a search with hits, or with a blind spot, claims no absence, and would be a minute late for nothing. It still ends at each host's last seal, and says so.
To call every idle host `open` would bury the killed one among them. [The earlier decision](../search-ends-and-losses.md) has the other options.

**Tests.** `TestAProofOfAbsenceWaitsUntilAKilledHostDiffersFromAnIdleOne` and `TestAClockThatIsAheadDoesNotShowThatAHostStillRuns`. `TestAHostThatWasJustKilledAndAnIdleOneGetTheSameAnswer` is now about a search with hits.
