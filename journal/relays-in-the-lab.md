# Listing relays, and attacking them in the lab

**Part.** Saving.

**Subject.** Why a revoked relay is not listed, hostile relays that wrap the real one, and what a whole emitter costs.

**Status.** Stands.

## A revoked relay is not listed

Servers and hosts must both refuse a revoked relay. With a flag on the listing, or with the key in `revoked` beside it, each of them would have had to remember a second
test. So revoking takes the relay out of the list, and a file that lists a revoked key is malformed. "Is it listed?" is then the only question. The key still goes into
`revoked`, for one reason: a join of two branches (R34) takes the relays of both, and would otherwise bring it back.

## A hostile relay wraps the real one

The other way was a relay of the lab's own on `internal/fanout`. It would have needed its own sessions and slots, and a host that left it over a mistake in those would have
passed for a host that had caught a lie. So the lab ends TLS itself, hands the connection to the real relay over a pipe, and changes frames on the way. `seven` changes no
frame: it gives the real relay a machine that cannot reach three servers.

**A wrong guess: that a relay can be taken over as a server is,** by killing it and starting the liar. Its hosts change over when the link breaks, and stay away for minutes, so
the liar had nobody to lie to. With 24 hosts and three relays on one busy machine, one run each:

| One relay delays, from 2 s to 6 s | p99 to saved in each of those seconds, ms |
|---|---|
| Restarted as a liar | 98, 99, 100, 100 |
| Turned while it runs | 187, 183, 177, 176 |

The first row would have been published as the cost of a hostile relay. A workload's relay now turns while it runs. `swlab start --hostile` still restarts it.

`TestEachHostileRelayHarmsAHostThatHasNoOther` guards against liars that do nothing. With an honest relay in their place, all four of its cases fail.

## What a whole emitter costs

500 whole emitters, 25,000 entries a second, two relays, on a machine that was overloaded by other work, one run:

| For each batch | Processor time, µs |
|---|---|
| The load processes | 830 |
| The relays | 200 |
| The ten servers | 400 |

Half of the first row is Ed25519 on the seven receipts, which a whole emitter may not share with its neighbours. Syncing the spool is 7%. By extrapolation, a thousand
such hosts keep six or seven cores busy.
