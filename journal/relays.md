# Relays

**Part.** Saving.

**Subject.** Relays: one fanout for them and for emitters, and words in place of ten receipts.

**Status.** Stands.

## The problem

A host's keys must stay on that host, so each host needs an emitter of its own. Our figure of 200 ms was of 40,000 hosts that shared
sixteen emitters. With an emitter each, 16,000 hosts took 4 to 13 s ([real-machines.md](real-machines.md)). A server's work goes by the
message: each batch cost it a wake, a read, and a write of its receipt. A throw-away relay in front of unchanged servers carried
40,000 connections at about 200 ms, which showed that merging is the cure. It trusted too much, though. It could hide a re-keying, and
deliver to exactly seven servers, and its hosts would never have known.

## One fanout, for relays and for emitters

The emitter already had a state machine that offered shares to ten servers, with a queue, a window and a retry for each. We saw three ways to get a relay.

| | For | Against |
|---|---|---|
| The relay runs the emitter's state machine, with memory for a spool | Little new code | That machine also orders a host's saves and searches its spool. The emitter would need a second kind of route beside its ten. |
| The relay gets a sender of its own | Nothing existing changes | Two ways to offer, retry and check, and each needs its own defences against three liars. |
| **Cut the state machine in two** | One way to reach the servers, and one way for a host to choose among routes | It rewrites the sending, and its tests. |

We took the third, on these arguments and without building the others. `internal/fanout` knows servers and nothing of a host's
disk. `host/outbound` knows routes and who holds what. An emitter that goes direct has a fanout in its own process, which is to it just
one more relay.

The cut removed some mechanisms. The old sender had a list of refused offers, a list of held-back offers for each host, and an account of
wasted bytes for each server. All three are now one rule: a refused offer goes back to its place in its stream's queue, the stream rests,
and then it starts again with one offer. The account had been shared by all hosts of a connection, so one bad host delayed its neighbours' retries.

## How a host learns that all ten hold a batch

Seven receipts come back for each batch. The other three servers have to show something too, or a relay could leave them out for ever.

| | Host, for each batch | Server | Also needs |
|---|---|---|---|
| Pass on all ten receipts | three more signature checks, and a second message | nothing | |
| A tag from each server, under the epoch's ticket key | three MACs, and a second message | a MAC for each batch | That key on the host's disk, or nothing can be confirmed after a restart. Today it is erased with the epoch. |
| **A signed word for a whole epoch, asked for every few seconds** | a fiftieth of three checks | a signature for each host and question | |

The figures are arithmetic, for ten batches a second and a question every five seconds. The word also says exactly what a returning server
lacks, so a host resends nothing that repair has fetched meanwhile. Its price is that a batch stays unconfirmed for those seconds.

Servers' load used to be unsigned advice. A relay could have used it to double every linger, so it moved under the commit's signature.

## What one host can cost its neighbours

A relay has three things to run short of, and a rule for each.

- **Memory.** Half goes to whoever asks first, and the other half is divided evenly. A request that finds no room fails at once, and its host has a second relay.
  We first meant to stop reading from such a host. But a connection that is not read cannot be seen to have ended, and its batches would have stayed.
- **Processors.** A host that sends more than is usual takes turns with the others that do, on half of the cores. We did not use the servers' accounts for
  this. Their line for overdrafts gets a sixteenth of a machine, and the loudest honest host of our own fleet needs more than its turn in that would give.
- **The connections to the servers.** Streams take turns. One with more than 64 KiB on its way to a server goes into a second lane, with a window of its own.

## Wrong guesses

- The first queue dropped ended offers only from its front. One offer that never ends, as a thief's need not, then kept all later ones queued for a
  server that reads nothing. We found that by reading, and `TestSilentServersMakeNothingGrow` now keeps such an offer at the front.
- An offer that a silent server had not answered kept its seven receipts in memory, with their trees. The same test looks for that.
