# The first rebuild after a loss took it for the denial of a ready server

Fixed.

**Found by** a tester of the core.

**How it showed.** The remote objects of seven or more servers were moved away for a moment. The next rebuild or audit said `damaged`, or `open` with some or all entries lacking, where R24 says `incomplete`.
`rebuild --all` kept the damaged result even after the objects were back. Nothing was lost.

**Cause.** A rebuild counted every answer by the state in its server's statement, however old that was. A server lists its bucket only every 30 s, so the statement said "ready", and the rebuild's own fetch then found the loss.
The answers that followed left the lost blocks out. The same held for a local file that a fetch found damaged, and for a server that started again with an empty disk while a rebuild ran.

**Fix.** No answer counts by a higher state than its server had while it read for that answer. A question for outlines or shares names the state that the rebuild assumes. If the server's is lower, or falls
during the answer, it says so before it sends anything further, and the rebuild counts that answer by the lower state. Statements and lists of hosts no longer say "ready" either if a loss was found while they were made.
The result is then `incomplete`, which `rebuild --all` does not keep.

**Cost.** AskOutlines and Fetch have one more byte, so servers and investigators have to be upgraded together. A rebuild that is itself the first to find damage on four or more servers may say `incomplete`,
and only the next one `damaged`. The report's table of servers still shows the states of their statements. A folder of `rebuild --all` that an earlier version wrote keeps its result until the host's folder is deleted.

**Test.** `TestTheFirstRebuildAfterObjectsGoMissingIsIncomplete`, `TestAFetchThatMeetsDamageSaysThatItsServerIsNotReady` and `TestTheAnswersOfAServerThatStartsAgainSayThatItIsStarting` in `internal/server`,
and `TestAnAnswerThatLowersItsServersStateIsNoDenial` in `internal/investigate/gather`.
