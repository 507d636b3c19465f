# Stops and clocks: when "intact" misleads

**Part.** Rebuilding.

**Subject.** Stops and clocks: when "intact" misleads.

**Status.** Stands.

An intruder stopped the emitter politely, acted, emptied the log and started it again. Every answer was true: nothing sealed was
missing. An investigator would still have concluded that nothing happened. Setting the clock did the same to a window. So the
question for each rule here was what a reader would wrongly conclude. There are no timings in this file, and the options that lost
were reasoned, not built, unless it says otherwise.

## Telling a wrong clock from an outage

Both make claimed and witnessed times differ, and an outage must raise no alarm.

| Option | |
|---|---|
| Compare each checkpoint's time with its receipts, both ways. | This was the old `clock` finding. It fires for a backlog of over two minutes. |
| Do so only after a restart, or a step in the claimed times. | A forward step looks like an idle minute, and a step hours before a window is never read. |
| Use only contradictions. | Chosen. A checkpoint cannot be seen before it is sealed, and a batch cannot carry receipts from its future. A backlog does neither. |

The second contradiction needed no new bytes, since batches already carry their checkpoint's receipts.

One tolerance would not do. Two minutes misses a step of one, and ten seconds opens every window of a host that is steadily half a
minute off. So the first checkpoint that is read sets the usual error, up to two minutes, and ten seconds are allowed on top.

The price is that a clock which is far off opens its windows even where it did no harm. `swlab history` once wrote on a clock that was days
behind the servers', so its last hour was open. To prove it intact, a rebuild would have had to read back to an epoch that the servers saw before the
window, which there meant the whole life. It now sets the servers' clocks too.

## The two edges

The right edge needs one checkpoint more than the window, to see whether the clock was ahead. The left edge needs a checkpoint that the
servers saw before the window, at the cost of checking seven signatures. After an outage that can mean reading back through the backlog.

The first version missed two cases. We found them while working out what the lab's checker should demand: a step that is undone between
two checkpoints, and a step during an outage, whose lead the late receipts make look smaller. Each has its rule and its test now.

A thief with the keys can always play an idle host. So these rules are against intruders who leave the keys alone, and against accidents,
and they take the receipts' times unchecked. The left edge is the exception, since it guards what was sealed before the theft.

## Freezing

SIGSTOP silences an emitter with no stop in the stream. A verifier cannot tell that from an idle host that keeps one long epoch through
an outage, but the emitter can. A note about it would land after the window that it concerns. A clean stop, dated when the process last
ran, needs no new rule in either verifier.

At first only a freeze of over ten seconds counted, so shorter ones could be repeated for ever.

| Option | |
|---|---|
| A lower limit, and a timer that fires more often | One stall of an honest machine would be an alarm, and an idle emitter would cost more. |
| Listen for SIGCONT | It is exact, but a frozen cgroup and a debugger send none. |
| Ask the kernel how long the process waited for a core | An intruder can starve it too, and then it is just as deaf. |
| **Add the stalls up, and forgive them slowly** | Chosen. It uses the wake-up that there already was, once a second. |

A stall is the time between two wake-ups, less the second of sleep and less the processor time that the whole process used meanwhile. The last
term is for a process with thousands of emitters, in which one may wait long for its turn although nothing is frozen. Only the stall that
reaches the limit is sealed, and each one after it: the host did record between the earlier ones, and may have sealed entries there.

We ran 1,000 idle emitters in one process for a minute, on two threads that 600 spinning goroutines kept busy. They saw 6,112 gaps of two seconds or more,
and none counted as a stall. But 269 gaps were over ten seconds, the longest 38 s, and those were sealed as before. We kept that: such an emitter really
was not running, and if processor time excused a long gap, a burst of work on many cores could hide a freeze.

## Dating a stop

The closing batch is the last that can carry its checkpoint's receipts, so `Close` waited for the servers first, and dated the stop afterwards.

| Option | |
|---|---|
| Wait as before, and put the earlier date on the stop | It would be older than the receipts that it carries, which is how a rebuild knows a clock that is behind. |
| The same, and exempt a stop from that rule | Both verifiers change, and a long outage owes more receipts than one batch can carry. |
| Seal a note of how long the wait was | The window would be open, but the stop would still have the wrong date, and `audit` does not see how far back a note reaches. |
| Stop at once, and leave the receipts to the next run | `emit` could not exit 0 after a short run, whose checkpoint is not yet saved. |
| **Wait five seconds at most, and give later receipts an epoch of their own** | Chosen. No verifier changes. |

The price is a finding where there was none: if the receipts that entries need come over five seconds after the stop, the stream shows the
stop, a start and another stop. That is what happened, since the host did run again to deliver them.

## What `audit` and `hosts` can see

Stops are in the signed headers. Notes about inputs are in the ciphertext, and these commands ask for no key, so a header now has one bit
for them. Servers learn that an input had trouble. The other way was to make an audit a rebuild, with its key shares and its bytes.

`hosts` reads one head for each life, and a stop in the past takes an audit. The hosts share 100 hours of that by default, so a small
fleet gets a day and one of 40,000 gets none, and is told so.

## The lab

With the `stopped` and window findings switched off in the product, `stops-and-steps.json` gave 60 violations, and with them none.

## How freezes are counted

[The specification](../docs/protocol/verdict.md#6-the-windows-edges) has the exact rules.

Freezes are not told from a busy machine until they add up to ten seconds, and 36 s are forgiven in an hour. Each counts for up to a quarter of a second less than it lasted, and less
the processor time that was used around it. Those under a second are forgiven for up to a third of the time.
