# Keeping a fleet on its relays through an outage

**Part.** Saving.

**Subject.** Keeping a fleet on its relays through an outage.

**Status.** Partly replaced by [judging-relays.md](judging-relays.md).

## The problem

With 1,000 emitters and ten servers on one core, four servers were taken away for 70 s. Afterwards nearly every host went direct, and with little headroom the fleet had not recovered after 140 s.
With the direct route switched off it recovered three times as fast. [The rules for stalls](stalls.md) had only been tried with outages of 15 and 30 s.

Every host calls the servers within 66 s of a stall, and it kept that call open. When the servers returned, they saved the call's one offer long before a relay had got through its thousand hosts' backlogs.
The relays then had half a second. So the outage, which had shown that the relays were innocent, was what made hosts leave them.

A second loop added to it. Repair's goroutine took any two seconds without a turn for a pause of the process, which began a new comparison with the peers and a new probation. That happened 48 times in one run.

## The rules

A host hung up on a call in vain, and excused its relays for twice the outage, up to four minutes. [A later rule](judging-relays.md) has replaced that.

For the server, a pause is now a gap of two seconds in which *no* goroutine ran. Each burst of offers shows that one does. We did not use the process's processor time instead: it also grows in the moment after a real pause.

## What was tried

The figures are of `TestAFleetStaysOnItsRelaysThroughALongOutage`: the most of 100 hosts that were direct at once, after an outage of 100 s.

| | Four servers are away | They take calls and save nothing |
|---|---|---|
| Before | 51 | 51 |
| Hang up on a call in vain, and excuse the relays while they answer in this stall | 5 | 7 |
| The same, with twice the excuse after the outage | 5 | 6 |
| **Excuse them while the host has a connection to one** | **0** | **0** |

The last few had just made progress, which forgot that the relays answer, and stalled again in the same instant.

*Wrong guess:* that any call without a save in 5 s shows an outage. With syncs of 10 s, hosts then hung up on servers that were working, and a batch waited for three minutes. The direct route now says when it has seven connections.

*Wrong guess:* that the first version of the test showed the fault. Its servers came back at full speed, and the old code passed. Real ones first open every stream again, and the test now has 20 s of that.

## A host's own link

We tried to have a host stay with its relays if the direct save took over a second, and the main relay had kept no offer clearly longer during the stall. It changed nothing for
[a host whose own link is too slow](bugs/own-link-taken-for-relays.md): that link's queue swings with the host's window, so the relay's worst was 6.6 s when the call took 1.7 s. It also kept a host whose saves all took six seconds from catching up. It was taken out.

## With real processes

`workloads/recover-long-outage.json` takes four servers from 1,000 emitters for 70 s, at 3,000 entries a second. It was run once, in memory, on eleven shared cores of a very busy machine, and not on the old code.
Nothing was refused, and all was rebuilt. The last call to a server ended 5 s after their return, and the last backlog was gone after 18 s.
