# A steady input's datagrams are refused while an outage's backlog is saved

Fixed.

Each input now has [a declared rate](../declared-rate.md), and nothing is guessed from its history. `TestASteadyInputThatAllButFillsItsLinkLosesNothingAfterAnOutage` and `TestAFastSteadyInputLosesNothingInASecondOutage` pass, with the input's true rate declared.

What follows is the account from before that.

It is fixed for inputs that together bring up to three quarters of what the host can save, and open beyond that.

**How it showed.** One of four inputs brought 256 KiB a second before, during and after an outage of a minute. The servers then saved three times that, and the input was held back for 15 s, with most of the buffer free. Its datagrams are refused meanwhile, and counted.

**Cause.** While a backlog is too long, each input gets an equal share of half the rate at which it is saved, or 128 KiB a second. An input's habit counted only during the outage.

**Fix.** What an outage has left does not count against an input that cannot wait, unless the outage's own rule would call that input a flood. A quarter of each save is taken off that excuse, so the backlog still has to shrink.

**Cost.** An input that stays within that rule can make an outage's backlog last up to four times as long as it takes to save. No entry waits longer behind it than at the outage's end, apart from the usual two seconds or 4 MiB.

**What is left.** An input that brings over three quarters of what is saved still has datagrams refused. With no demand that the backlog shrinks, a flood that has become a habit could keep the other inputs waiting for ever.
A new input in a run that began in the outage passes for a flood afterwards [until the host is seen to save faster than it brings](no-habit-after-a-start-in-an-outage.md), which takes up to about a second on a link that is twice as fast.
And if saves stop again before the backlog is short, an input of over about 400 KiB a second can have datagrams refused in the first ten seconds. That is the price of [holding back a flood on a narrow link](flood-on-a-narrow-link.md).

**What was tried for the rest.** Datagrams were never held back while they stayed within five quarters of their habit. Both tests that are expected to fail then pass, but `TestAFloodCannotKeepTheBacklogOfAnOutage` fails.
And an input of 2 MiB a second whose link had fallen to half of that put 610 MiB ahead of the other inputs in ten minutes, where it now puts 4 to 12. That was on a made-up clock, and the change was left out.

**Tests.** `TestASteadyInputIsNotRefusedWhileABacklogIsSaved`, `TestASteadyInputLosesNothingAfterOutagesOfAnyLength` and `TestAFloodCannotKeepTheBacklogOfAnOutage` in `internal/host/batching` pass, on a made-up clock, and so does `TestASteadyInputLosesNothingInASecondOutage`.
With real processes, a link of 9 Mbit/s and an outage of 40 s, an input of 256 KiB a second had over 800 datagrams refused without the fix, and none with it.
`TestASteadyInputThatAllButFillsItsLinkLosesNothingAfterAnOutage` and `TestAFastSteadyInputLosesNothingInASecondOutage` are expected to fail.

**Found by** someone whom this entry did not record when it was written.
