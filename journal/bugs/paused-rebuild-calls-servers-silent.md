# A rebuild that was paused during its start called ready servers silent

Fixed.

**How it showed.** A rebuild with an outdated cluster file was paused for 25 s during its start. In 20 of 60 such rebuilds it said `incomplete`, although ten servers were ready.

**Cause.** The deadlines of the handshakes ran on during the pause, and a try that had taken so long was not repeated before the rebuild went on. Why it took a newer cluster file was not traced.

**Fix.** A run notices its own pauses. A try that one has broken counts as a lost connection, and the next is waited for, also if it is only the seventh server's.
The list of hosts and the wait for signed ends are repeated after a pause as well.

**Test.** `TestCallsThatAPauseHasBrokenAreRepeated` in `internal/investigate/gather`.

**Found by** an independent tester.
