# A hung disk fills a server's places with dead connections

Fixed.

**Found by** an independent tester.

**How it showed.** While a server's disk hung, 300 hosts that went direct took all of its 784 places within 40 s. The kernel had 44 connections left. Further calls were turned away, and the alert for that blames files and memory.

**Cause.** A connection that waits for room reads nothing, so it does not notice that its host has given up and called again.

**Fix.** When a host begins to make offers, the server asks the kernel about that key's other connections that are waiting, and ends those that the host has closed. So a host has at most one dead connection.

We did not let the new connection simply replace the old, as a relay's replay does. Two routes of one host can race, and the loser would then end the winner. A timer would have had to poll every waiting connection.

**Cost.** One system call for each waiting connection of the same key, at each new call.

**Test.** `TestAHostsNextCallEndsThoseThatItHasGivenUp` in `internal/server`.
