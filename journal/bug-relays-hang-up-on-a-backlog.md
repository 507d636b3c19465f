# Honest relays hang up on a host that is saving its backlog

Open.

**How it shows.** The batches of an outage are sent some fifteen times each. Three liars make that worse with long refusals. A relay that is full gets the whole window again after each rest.

**Cause.** A host may have 3,200 offers open, and a relay hangs up when 1 MiB of answers is unread. The next relay gets the whole window.

**What is left to try.** No fix has been built yet. It belongs with the other faults of racing routes against each other: what a host sends again should be bounded by what is being saved, a slow route that moves bytes is not dead, and the oldest unsaved item should try every route within a stated time.

**Test.** `TestARelayDoesNotHangUpOnAHostThatIsSavingItsBacklog`, `TestThreeLiarsCannotMakeHonestRelaysHangUpOnAHost` and `TestAHostDoesNotSendItsBacklogAgainAndAgainToARelayThatIsFull`. Expected to fail.
