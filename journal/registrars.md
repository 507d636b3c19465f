# Hosts that come and go without the authority

**Part.** The protocol.

**Subject.** Registrars, and retirements that servers keep instead of the cluster file.

**Status.** Stands.

## The problem

Each new or reinstalled host needed a visit to the offline authority, and each that left took some 40 bytes of the cluster file, which every host is sent.
At 1% of churn a day, a fleet of 40,000 filled it in about 250 days.

## The options

Only the last was built. The others fail on an argument.

| | |
|---|---|
| Enrollments that lapse unless they are renewed | A host that an intruder has killed lapses just as a retired one does, and the registrar's outage stops the fleet. |
| A registrar that may revoke | Its thief silences the fleet for good. |
| **It gives notice, and the authority confirms with the weekly expiry** | Chosen (R49, R50). |

## Choices within it

- **The enrollment names its registrar.** The first attempt, 05a0c08a, tried each listed key in turn: up to 65 signatures for a stranger's handshake, and so at most 64 registrars ever.
  The name now stands where the end would, which keeps the length of each checkpoint. A registrar's life needs no end.
- **Its digest covers its terms.** The authority's does not, so that it can be renewed. With that, a registrar's thief could sign a stored life again with a higher count of revocations, and undo `revoke host`.
- **A registrar is a watcher whose key the cluster file lists.** That needed no new role on the wire.
- **The authority never enrolls a delegated host again,** also once the registrar has ended. It cannot know the numbers that were used.
- **Orders go when their life is cut whole.** The plan was to keep them for ever, and to compare them in buckets. The whole cut refuses all that the order would, so one digest and one file are enough.
  Peers' orders are read before their cuts, or a new disk could miss both.
- **A new life is put off, never denied.** Three honest servers may have missed a saved life. With the liars they would be more than the four denials that stop a host.
- **The rate counts from the handshake,** since each key that connects gets an account. The check comes before a checkpoint is opened, since that gives its stream memory for good.
  A batch pays for one more boolean, under a lock that it holds anyway.

## What went wrong

- `salvage` withheld a cut or purged epoch only under the enrollment that the order names. Key shares are bound to the life's number, so a registrar's thief with a grant could show them under a new enrollment. It now goes by the number there.
- A life whose first checkpoint reached four to six servers is in no statement, but its votes never end. The registrar gave that number out again and again, to hosts that could save nothing.
  It now asks for the votes first. To pass the number over by itself would leave a hole that keeps windows open, so it names the `stop` that closes it.
- With three liars, 298 retirements took 70 s, since each notice waited for all ten servers. The last now get 0.2 s, and more only after a failed attempt. It then took 6.5 s.

## Figures

Ten servers on loopback, on a busy machine: one `registrar enroll` took 0.04 s, and 10,000 in one command took 2.1 s and 12 processor seconds.
One more order among 40,000 costs a server 40 ms (`BenchmarkOneMoreOrderInAFleet`).

`TestChurnLeavesTheClusterFileAndTheOrdersBounded` with `-churn-days 1095` plays three years for 100 hosts on ten real servers, in 136 s. Of 1,095 lives that ended, 1,091 were ordered
and 1,001 cut whole by then. No server kept over 98 retirements, and the cluster file never changed.

Whole cuts still stay for ever, at about 30 MB a year for that fleet of 40,000 by arithmetic, and a server writes them all anew for each 1,024 that it takes. That was not run at a fleet's size.

Of 300 schedules with a stolen registrar in the simulator, one found [a bug](bugs/lost-vote-returns-at-a-start.md), which is fixed. The simulator catches both bugs that are planted for R49.

## R49 and R50 in detail

[The protocol](../docs/protocol/registrars.md) has the rules and their reasons. These are the details that it leaves out.

- **It remembers nothing.** A life has begun if four statements name one enrollment for it, and has not if seven name none. The next number is the first after those that no revocation or order has closed.
  The registrar signs for it once seven servers have no vote for other keys there (R9). The authority begins no life of a host that a registrar has ever covered.
- **A life is new** to a server unless it stores it, or four peers list it. The server lets a new life connect, and votes for it, only under the host's next number, within the daily rate, and while its registrar is in force.
  Otherwise it answers `later`, since it may only have missed that life. So stored lives go on when their registrar ends or is revoked.
- **A relay has such a host on trial** until the servers save something of it. One registrar's trials get half of its places, or if it is revoked a sixteenth, up to its lives a day. After 10 s a trial gives way to a newcomer.
- **Such an enrollment has one edition** and no end, and all its epochs are marked (R37). With any other terms it is a rival (R9), so it cannot undo a revocation.

1. **A registrar gives notice,** and shows that checkpoint. A server keeps the notice if the registrar is in force, the date is within two minutes of its clock, and it stores that enrollment and no later epoch.
   A notice stops nothing and does not spread. It is void once its registrar is revoked.
2. **The authority confirms it** in the weekly steps of R33. Four servers must hold the notice. Seven must sign, at one moment and a day or more after it, that they hold no later epoch, and those answers count for three days.
   A life that is revoked or stopped needs no notice. Seven must sign that they refuse it, and the order has the time of that.
3. **The order** closes the life's number to all writers. It proves itself, and spreads as a cut does, so a new disk has six peers' orders before it votes. Of two, the higher epoch stands, and then the earlier date.
   The life later expires whole (R33), and servers then drop the order.

`stop` signs an order of epoch 0, which closes a number at once and says nothing of the life's end. The authority keeps no record of orders, so a restore undoes none.
A new disk loses its notices, so retire again if four disks were replaced before the confirmation.

Three liars can delay an enrollment or an order only while another server is away.
