# Saves sagged in a long overload of the servers' processors

Fixed.

**Kind.** Writes can stop.

**Effect.** If servers lacked processors for over about half a minute, saves could fall far below what they carry, or stop, and the backlog could be slow to shrink afterwards. Hosts kept their entries in their spools meanwhile.

**Breaks.** 109.

**Shown by.** `TestAnOverloadOfTheProcessorsCostsOnlyItsExcess`, `TestASuddenOverloadOfNineTimesCostsOnlyItsExcess` and `TestALongOverloadMakesAHostCallButNotGoDirect`.

**Found by** the first of those tests, and by runs of real processes beside busy loops.

**Cause.** The three servers that saves did without fell seconds behind what they had read, and asked their peers about each record. That slowed the others until all were asking. Later, overdue hosts went direct (R45), which passed the relays' bound.

**Fix.** Relays hold each server to that bound, questions have a ration, and a call that finds the servers overloaded leaves a host with relays that do their part. [The record of the decision](../calls-in-an-overload.md) has the figures. The gain is shown in the model, and not on real processes.
A server with about 1% of a core still saves nothing, and hosts of earlier releases still go direct.
