# `hosts` left out a life that was cut while it ran

Fixed.

**How it showed.** `hosts` ran during `expire publish`, with no liar. It had no row for a revoked life that was cut whole in those two seconds, and called its list complete. The next list showed the life as `expired`.

**Cause.** The servers list a life, and are then asked to show its end. If they showed a cut instead, `prove` in `internal/investigate/gather/streams.go` took the claim as backed, and dropped the cut. So the life was neither among the ends nor among the whole cuts.

**Fix.** Only what enters the list backs a server's claim. A whole cut is noted as if the server had listed it. A partial cut backs nothing: that server counts once another has shown a later part of the life.

**Cost.** A server that is so far behind that a cut takes all that it has just listed does not count, if no other shows that life within the patience. The list may then be incomplete, and says so.

**Tests.** `TestALifeThatIsCutDuringACensusIsStillListed` and `TestServersWhoseListsAreOvertakenByACutStillCount`. `TestACutThatOvertakesACensusLeavesItComplete` expected an empty list.
It is now `TestACutThatOvertakesACensusIsListedAndLeavesItComplete`, which expects the life, and still that a forged cut counts for nothing.

**Found by** someone whom this entry did not record when it was written.
