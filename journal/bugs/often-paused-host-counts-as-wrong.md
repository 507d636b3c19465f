# A fleet counted a host that was often paused among those with a wrong clock

Fixed.

**Found by** a review of [the fix for fewer pauses](pause-is-called-a-wrong-clock.md).

**How it showed.** The last line of a fleet's rebuild or audit said that a host's clock looks wrong if it had over three findings that a pause explains as well. Only a test showed that.

**Cause.** A fleet kept three `clock` findings of a host, and only counted the others. Any of those might have proven a wrong clock.

**Fix.** Those that a pause explains have a bound of their own, so an abridged report has a finding of a wrong clock if the whole one had. Counting the hosts before abridging was not chosen,
since a resumed or merged run has only the abridged reports.

**Test.** `TestAHostThatWasOftenPausedIsNotCountedAsWrong`.
