# A fleet counts a host that was often paused among those with a wrong clock

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** The last line of a fleet's rebuild or audit says that a host's clock looks wrong if it has over three findings that a pause explains as well. Its verdict is right. Rebuild that host alone to see which it was.

**Shown by.** `TestAHostThatWasOftenPausedIsNotCountedAsWrong`.

**Found by** a review of [the fix for fewer pauses](pause-is-called-a-wrong-clock.md).

**Evidence.** Only the test shows it.

**Cause.** A fleet keeps three such findings of a host, and only counts the others. Any of those may have proven a wrong clock.

**What is left to try.** Count the hosts before their reports are abridged.
