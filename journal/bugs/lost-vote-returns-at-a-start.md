# A vote for another enrollment came back at a start

Fixed. A server that has a life's marked checkpoint drops every vote for another enrollment of that life, also at a start.

**How it showed.** Seed 2132 of the simulator broke P5. A stolen registrar had got a server's vote for a far checkpoint under a rival enrollment. The true host won the life, and the vote ended.
After a restart the server had the vote again, and refused the true host. Twins from a restored authority could do the same.

**Cause.** A start looked for what ends a vote only in that vote's own epoch. Another enrollment is a rival however far apart the two are.

**Test.** `TestAVoteForAnotherEnrollmentDoesNotComeBackAtAStart` in `internal/server`.

**Found by** the simulator, in one of 300 schedules with a stolen registrar.
