# `hosts` leaves out a life that is cut while it runs

Open.

**How it showed.** `hosts` ran during `expire publish`, with no liar. It had no row for a revoked life that was cut whole in those two seconds, and called its list complete. The next list showed the life as `expired`.

**Cause.** The servers list a life, and are then asked to show its end. If they show a cut instead, `prove` in `internal/investigate/gather/streams.go` takes the claim as backed, and drops the cut. So the life is neither among the ends nor among the whole cuts.

**What was tried.** Noting the cut in `prove` mends a whole cut. After a partial one the server should list again, or not count. `TestACutThatOvertakesACensusLeavesItComplete` expects the wrong answer, and has to be replaced with the fix.

**Test.** `TestALifeThatIsCutDuringACensusIsStillListed`, which is expected to fail.
