# Each input declares its rate, or has the one that it has proven

**Part.** Saving.

**Status.** Stands.

## The problem

A host's entries are saved in order, so a flood of one input delays the rest. We told a flood from honest load by four estimates: how fast the host
was saving, whether there was an outage, each input's habit, and what an outage had left. Each was added for one bug and caused the next. Three stayed open:
[a steady input was refused](bugs/steady-input-refused-after-an-outage.md), and a flood got through [after a start in an outage](bugs/flood-after-a-start-in-an-outage.md)
and [on a narrow link](bugs/flood-on-a-narrow-link.md). No estimate can close them, since a flood and an honest load of one rate are the same history.

## The rule

An input is held back only while over 5 MiB of what it brought beyond its declared rate is unsaved. It does not ask whether there is an outage.
That removed `backlog.go`, `habits.go` and `backlog_test.go` from `internal/host/batching`, eleven tuning values and a record in the spool, and added `rate.go`.

## Options

- **A token bucket whose debt is capped by the host's backlog** was the first trial, of five lines. It charges one input for another's backlog: while a large file is
  read, datagrams that are being saved at once use up their burst. So the debt is capped by the input's own unsaved bytes. Those are known exactly, since bytes are
  saved in the order of their acceptance. (`TestOneInputsBacklogIsNotChargedToAnother`)
- **Forgiving the debt in proportion to each save** was only worked out. A flood then settles at 5 MiB / (1 − rate / saving), which has no bound near a full link.
- **The default.** It has to be above an ordinary input, and below an ordinary link. An average host brings 15 kB a second, and 192 KiB is a dozen of those. At 256 KiB, an input that
  is held to its rate would count as flowing, and no note would say that it was held back. The host's allowance of 20 MiB a second would refuse nobody, and hold back no flood.

## The price

An undeclared input of 1 MB a second, beside another input, now loses datagrams after six seconds of an outage. Before, it lost none if it had been as busy for a minute.
A burst in an outage may have 5 MiB, where it had a sixteenth of the buffer. `emit` warns whenever an input that cannot wait would have been refused in an outage, at most once an hour.

## The tests

The tests of steady inputs kept their loads and limits, and now declare their true rate. The floods declare nothing, or the rate from before the flood. Those that looked into a habit are replaced:

| Before | Now |
|---|---|
| `TestALongOutageDoesNotMakeAFloodAHabit`, `TestOnlyAnInputThatGrowsFarLouderIsHeldBackInAnOutage` | `TestAFloodGetsOnlyItsRateInOneLongOutageAndInTheNext`, `TestAnOrdinaryInputNeedsNoDeclaredRate` |
| `TestAnOutageCostsAnInputThatCannotWaitNothingWhileItLasts`, `TestARestartInAnOutageCostsAnInputThatCannotWaitNothing` | `TestAnOutageCostsAnInputThatKeepsToItsRateNothing` |
| `TestARunThatBeginsInAnOutageKnowsTheHabitsOfTheLast` | `TestOnlyItsDeclaredRateTellsABusyInputFromAFlood` |
| `TestASteadyInputKeepsItsHabitThroughALongOutage` | `TestASteadyInputLosesNothingInTwoLongOutages` |
| `TestAFloodOfARunThatBeganInAnOutageGetsNoHabitFromIt` | `TestTheBacklogOfAFloodThatBeganInAnOutageShrinks` |

## The price was too high

A host that had lost no datagram in an outage with e74b3cf8 now lost most of them, with its buffer nearly empty. A warning is no fix for that. So an input
without a declared rate has the highest that it has lately *proven*: bytes that were both accepted and saved within one trial of 2 to 60 s, in which it was never held back.
That is a fact, and not an estimate of the link or of an outage. It cannot exceed what the link has carried, so all the tests of floods pass unchanged.

These were worked out, and not built:

- **A higher default.** Above 258 KiB a second, the flood on a link of 200 KiB a second passes its limit of 40 MiB.
- **No limit for datagrams while nothing is saved.** A flood then puts 90 MiB ahead of the next login.
- **Twice or three times the proven rate,** as e74b3cf8 had it. An intruder proves nine tenths of the link, and then outruns it for good without any outage.

We first lowered the proven rate only while there was no backlog. A review showed that a flood then keeps it for good once the link narrows. Now three minutes in a row in
which something is saved, but less than the rate, leave the input half of what was saved (`TestAFloodDoesNotKeepARateThatTheLinkHasLost`). Until then such a flood can fill its part of the buffer.

A run that begins in an outage has proven nothing, and has the default. An input that grows louder in an outage has only its 5 MiB for that.
`TestABusyInputThatTheServersKeptUpWithLosesNothingInAnOutage` fills three quarters of the buffer at up to 4 MiB a second without a refusal.

Each file of a pattern had the whole rate, so twenty could put 100 MiB ahead of the rest. They now share it. A file that keeps to an equal share,
with a burst of 5 KiB, passes while another floods (`TestThePartsOfAnInputHaveOneRateTogether`).
