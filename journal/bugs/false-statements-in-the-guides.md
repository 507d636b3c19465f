# The guides could lose a host's last entries, and said things that were not so

Fixed.

**How it showed.** By following them to the letter:

- No command of [the investigator's guide](../../docs/investigating.md) failed for a host whose spool was not saved, and the next step revoked it. An emitter that an intruder had stopped showed no failure at all. The runbook for a host that was taken over did not mention it.
- "An empty disk is enough" left a server's old objects in its remote store for ever, also after re-keying.
- The guide's last two commands lacked `--authority`. Several steps made no backup of the authority. The verifier's length and the default allowance were wrong, and nothing said what the emitter's unit hides from it.

**Cause.** These were in the prose, which no test runs.

**Fix.** The guide starts the emitter, stops it, and has a command that fails unless it ended with everything saved. The closing commands and the backups are blocks that the tests run. Both runbooks ask for a new prefix.

**Cost.** Revoking a host that is cut off now waits for a decision. The authority is offline and cannot know what a spool holds, so `revoke` itself cannot check this.

**Test.** `TestTheInvestigatorsGuideStopsAtAHostThatIsNotSaved`, `TestTheGuidesBackUpTheAuthorityAfterEveryUse` and `TestInvestigatorsGuide`. No test runs the guide under systemd, or the runbooks with `--remote`.

**Found by** someone whom this entry did not record when it was written.
