# The lab: a record that costs little, and a checker that can fail

**Part.** Doubting.

**Subject.** A checker that can fail.

**Status.** Stands.

All figures here are from one 32-core machine that was busy with other work (load average 40 to 110). They show
proportions, not speed.

## The problem

A run has to be checked entry by entry, against a record that survives SIGKILL of the process that sent them, at up to
500,000 entries/s a machine. And the load must not bend the figure that it measures.

## What is recorded

Writing down each entry would be 150 MB/s a machine at that rate, on the disk whose fsyncs are being timed. So entries and
their times are a function of the seed, and the record has only what cannot be derived: how far the generator has got (written
*before* it offers anything), refusals, acknowledgments and saves. Drawing an arrival and making a 300-byte entry takes
116 ns (`BenchmarkEntry`). A hash that comes in up to ten acknowledgments is written once, and afterwards as two bytes.

In a profile of 25,000 entries/s in one process, the generator without `Append` was 2.1% of that process's CPU, and
the two callbacks that write the record 1.6%. The rest was the emitter.

Times to saved are not taken in the load process. A histogram there would die with a killed host, and would need the
arrival time of every unsaved entry. The checker works them out from the schedule and the saves, so a run on many
machines and a run on one use the same code. The histogram is our own, 90 lines: it needs a bucket for "never", and one a second
that all cores add to at once.

A process that a fault can kill writes each save with its own system call. The others write in the background. That is a
precaution against a blocked write holding up the emitter; the difference was not measured.

## Which entry has which number

A killed host loses entries that it had accepted, and its next start gives their numbers to others. The first idea was to
find the seam by matching bytes in the rebuilt stream. That fails for empty and tiny entries, and makes the times depend on the
rebuild. Instead the emitter says at each start which number comes next. The checker treats that as a claim: it must lie
above everything saved and within what was sent, and the rebuilt bytes must agree on both sides of it.

"Nothing is saved while fewer than seven can answer" is checked without any slack: a silence is noted as beginning after
the signal has taken effect and as ending before it is undone, and an entry breaks P5 if four silences each cover all the
time from its arrival to its save.

## Showing that the checker can fail

`TestCheckerFindsWhatIsPlanted` tells a faultless run and then plants one fault at a time: lost, altered, repeated, swapped
and invented entries, six receipts, seven from six servers, forged ones, a reused number, verdicts that say too much or too
little. Six of its cases are lawful and must pass. `TestTheLabNoticesRealLoss` wipes seven real servers. That test found the
checker's first mistake: the rebuild ended with an error, not a report, and that was counted as a lack of progress and not
as a breach of P1.

## Cutting a server off without root

Proxies in front of the servers hold up what others send. A server's own calls to its peers must stop too, and on loopback
every caller has the same address. The first version looked for each new connection's socket among the open files of all
ten servers. Faults then came up to 4 s late. The first guess was the busy machine, but plain timers in another process
were late by 50 ms at most; a profile showed 118 of the lab's 124 CPU seconds in that search. Now only a server that is cut
is searched, once for all the connections that wait, and faults come on time. Proxies are used only if a workload has a cut.

## Addresses

A stopped server's port has to be free when it returns, with several clusters side by side. A port that was free a moment ago
promises nothing, so each cluster takes a random address in 127.0.0.0/8, and ports below the kernel's ephemeral range.

## Random schedules

The budget of three faulty servers cannot be kept by a schedule made beforehand, since a wiped server counts until it has
caught up. So the player holds a fault back until there is room (`within_budget`). Silent servers are not limited at all.
The first schedules found two failures, both in the lab itself (see bugs.md). After those were
fixed, seeds 1000 to 1199 ran at d67170d: 200 schedules, 1,069 faults, 4,241,264 entries saved, and no violation.

Running every kind of lie with five and with ten hostile servers showed one rule of the checker to be stricter than the
promises: four liars can make a report list a life that never was, as an open end with no entries. That is now allowed
when more than three lie, and only then.

## What the lab does not know

`catch_up_s` is the server's own word that it is ready and behind in nothing, held for three seconds. Only a rebuild
that needs that server (`down` and `hostile` leaving four) tests the word. The receipts are tied to a save by the fingerprint
that the emitter reports; the checker does not recompute it from the entries.

## Known faults of the lab

These are in the tools that test ShardWitness, and not in what is deployed.

- **The lab's checker reports false alarms in a second run with the same hosts,** since it does not know of their stop between the runs.
- **The simulator can still raise a false alarm about a crash's place,** if the power fails between a spool's sync of its state and that of its log. That was found by reading, and no schedule has failed for it.
- **The simulator expects a window to leave out an entry for its time (R23) only after a jump of the clock.** Two copies of a host can cause that too, and [seed 2004761 fails for it](last-checks.md#the-simulator).
- **The simulator can allow a fourth fault,** since it calls a server refilled before that has its votes back. [Two of 1,200 schedules](simulator-in-ci.md#two-schedules-had-a-fourth-fault) failed for it.
- **No workload can re-key a server,** so `hide-rekey` has nothing to hide in `swlab run` and in the soak. The simulator and `TestEachHostileRelayHarmsAHostThatHasNoOther` do give it a re-keying.
- **Tests with real clusters need a machine that is not starved.** `TestAHostOutlivesRelaysThatAreAllHostile` needs about one core for its sixty servers, and the lab's tests count the faults and attacks
  that a run of fixed length got to. [The failures that were seen](starved-tests.md) have each been traced to a cause, except for [nine at a load of about 250](last-checks.md#tests-that-failed-on-the-overloaded-machine).
