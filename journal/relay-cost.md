# What a relay spends on a batch

**Part.** Saving.

**Subject.** A relay's processor time, and the bytes that it sends a host.

**Status.** Partly replaced by [relay-by-the-beat.md](relay-by-the-beat.md).

`test/onerelay` gives one real relay on four cores the batches of 1,000 of the fleet's hosts, which is 10,400 a second:

    GOEXPERIMENT=runtimesecret go test ./test/onerelay -bench . -for 6s -cores 0-3

The four builds ran side by side, three times, on a machine where a signature check took 78 µs. Each row adds to the one before.

| | µs a batch |
|---|---|
| Before | 125, 143, 147 |
| Open parts in a ring and not a map, and a line that is sorted only for those who join out of turn | 117, 131, 138 |
| Tracks and batches are loaded ahead of their turns | 110, 122, 126 |
| Receipts without garbage, and also [the horizon](horizon.md) | 104, 120, 125 |

**The floor of 40 µs is far off.** The profile is flat: system calls 19%, checking the servers' signatures 7%, coding and hashing 8%, allocation 6%, and TLS and the scheduler much of the rest.
Each host's message costs two reads, since Go tries a socket before it waits for it. Forty relays need about a core each, and their number is set by their links, so we stopped here.

## Two tricks and larger relays, with parcels

Nobody takes a relay's word, so it could check signatures from tables, in 18 µs and not 45, and hash in the servers' assembly, while hosts keep to the standard library.
The four builds ran side by side three times on a busy machine, where a signature's check took 54 to 58 µs. So did the last two rows.

| | µs a batch |
|---|---|
| Before | 113, 125, 130 |
| The assembly alone | 110, 123, 128 |
| The tables alone | 108, 121, 128 |
| Both | 104, 118, 123 |
| Both, with 1,000 hosts | 104, 119, 144 |
| Both, with 2,000 hosts | 88, 103, 117 |

**Together they gain 6 to 8%, and [a trick has to be worth a tenth](tricks.md).** So we kept neither. [The patch](relay-cost.patch) has both, with their tests. The aim of 60 µs is missed.

We had taken the relays' processors for a limit. [Under the whole fleet](where-the-time-goes.md) a relay took 148 µs a batch, or 1.1 of its four cores, and its network took 1.3. Signatures were 11% of its profile.
Twenty relays of 2,000 hosts would save a sixth of the first part. But each would send 185 MB/s, and those machines drop packets from about 230. So we did not try that there.

The relay has since been [reworked](relay-by-the-beat.md), and now uses the assembly. [What a host is sent](bytes-on-the-wire.md#what-goes-back-to-a-host) is as it was.
By arithmetic, a signature for each relay would make that 2,200 bytes, and cost each server 8,000 signatures a second. That was not built either.
