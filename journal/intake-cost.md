# What a share costs from the socket to its check

**Part.** Saving.

**Subject.** Hashing a parcel at once, reading relays in rounds, spare threads, longer beats, and why a restart still unwraps.

**Status.** Stands.

## The problem, and how we knew

With [parcels](parcels.md) a share cost a server about 10 µs, where the target is 5.5. By a profile, naming and checking took 2.1, reading and TLS 0.9,
and checkpoints 0.5 to 0.7. System calls and wake-ups were spread over everything. On the fleet's machines, servers did not read their relays while 1.6 cores were idle.

## The roofline

A share of the fleet has 650 bytes, of which 437 are data. No format may change, and every check stays.

| | The work | ns a share, at least | Before | Now |
|---|---|---|---|---|
| Hashing | 28.5 blocks: 7.5 for the leaf, 6.8 for the path, 3 for the header, 2 for the name, 5 for the ticket, 2.2 for its key, 2 for the parcel's root | 400, at 14 a block | 950 | 520 |
| Around it | Parsing, padding, and four or five lines from memory | 200 | 1,100 | 740 |
| Reading | One copy out of the kernel, and AES-GCM at 4 GB/s | 220 | 480 | 490 |
| Checkpoints | 740 a second, each two signatures and one X25519 | 280 | 370 | 360 |
| Receipts and echoes | 49 packets in a beat, at about 12 µs | 280, or 140 with long beats | 380 | 370, or 200 |

These are from single profiles on a busy AMD Zen 5. "Now" has sixteen lanes, and hashing is about 250 more without them. On the older machine of the tables below, each is about half as much again.

## Method

    go test ./test/oneserver -run none -bench Fleet -benchtime 1x -linger 64ms -tick 6ms -silent 3 -for 7s -ahead 2s -cores 0-7 -own-cores 16-31

That is 417,000 shares a second, with the profiler on. Each table had a fresh virtual machine of 32 AMD EPYC cores without AVX-512 that ran nothing else, and three rounds of all its rows in turn.
No run was left out. The speed of such a machine drifts by a tenth, as the signature's check shows. So compare only within a round.

## Hashing

`tune/lanes` now copies each message of up to 16 blocks, with its padding, into one array. A server names and checks a whole parcel at once, where it took 16 shares.

| In pairs, both | 53a26249 | 2b925d6f |
|---|---|---|
| µs a share | 10.31, 9.50, 10.03 | 10.39, 9.60, 10.28 |
| Of that naming and checking | 1.85, 1.85, 1.76 | 1.43, 1.59, 1.68 |

So that gains about 0.25 µs, which the whole does not show. Handing neighbours of equal length straight to the assembly gained up to 0.3 more in a loop: 1,524, 1,437 and 1,177 ns, then 1,229, 1,295 and 1,189.

**Sixteen lanes lost.** [The patch](sixteen-lanes.patch) sorts the messages by length, and hashes sixteen at a time with AVX-512. A block then takes 14 ns for 24. These are alternating runs on a busy Zen 5:

| | In pairs | In sixteens |
|---|---|---|
| Naming, checking and the root in the rig, µs | 1.53, 1.55, 1.35 | 1.27, 1.23, 1.29 |
| The same with parsing, in a loop | 1.23, 1.30, 1.19 | 0.92, 1.07, 1.07 |
| The whole share in the rig | 8.95, 7.13, 6.93 | 8.00, 6.71, 6.72 |

That is about 0.25 µs, or 4%, for 270 lines. [A trick must earn](tricks.md) 10%. They were on main from 2b925d6f until this page said so, and the fleet's runs of that time had them.

**For an hour we believed that they gained 9%.** A switch on the quiet machine chose "one way less than the best", and we took that for pairs. But a later profile there had no sixteen lanes at all: that machine has no AVX-512.
So we had timed the pairs against the library. That is worth knowing too: 9.34, 10.47 and 9.68 µs a share in pairs, and 10.26, 11.72 and 10.29 without. Look at a profile before believing a switch.

## Reading in rounds

Each of 6,700 packets a second woke a thread, on a core that had halted and had cold caches. Votes are synced only once in a beat, so nothing is gained by that.
Now up to four goroutines go round all busy relays in the middle of each beat, and `SO_RCVLOWAT` keeps packets from waking anyone.

| | µs a share | p99, ms | Sleeps for 1,000 shares |
|---|---|---|---|
| A goroutine for each relay | 10.39, 9.60, 10.28 | 63, 63, 63 | 31, 30, 29 |
| **Rounds of four, 2 ms ahead** | **9.23, 9.14, 9.04** | 62, 64, 62 | 24, 24, 25 |
| Rounds of two, 3 ms ahead | 9.89, 9.06, 8.72 | 62, 63, 63 | 24, 24, 24 |
| No rounds, and `GOMAXPROCS=4` | 8.41, 9.53, 9.33 | **146, 1,664, 1,361** | 17, 32, 32 |

The prototype's readers could never wait, so it needed a second path for all that may. Here a turn may wait for anything, such as a relay's debt. Whoever has had no turn by the next round gets a goroutine of its own.
That one rule bounds what a hostile relay does to the others, and brings in all cores for a backlog.

- Each poll began anew the count of bytes that TLS may swallow. A relay could so have filled 256 KiB on each connection. `TestWhatTLSSwallowsIsBoundedOverManyPolls` has that.
- The wait for a round would have counted as a queue on the link, and lengthened the linger. A beat is taken off it.
- At first any relay joined while the server was busy. A quiet one then cost ten empty calls for each frame.
- Hosts that go direct are never polled, since most polls would find nothing. The simulator's pipes are not either.

## Spare threads

A server used to leave two of eight cores to a busy network, which [had saved a seventh of its time](server-on-real-machines.md#fewer-threads). But Go has no priorities.
With six threads, the fleet's committers were runnable for 45% of their time, in waits of 20 to 30 ms. A server now runs half as many threads again as it has cores, and at most four more. Relays' frames get three cores of four, where they had two.

These are two runs of the whole fleet, the second with `GOMAXPROCS=12`, which also gave relays six places. That run was worse as a whole, since twice as much was stolen. So seconds are compared by their stolen cores.

| Cores stolen | The queue in front of a server with six threads: median, p90 in ms | With twelve |
|---|---|---|
| under 0.25 | 3, 103 | 3, 6 |
| under 0.5 | 10, 108 | 4, 33 |
| under 1 | 17, 138 | 6, 61 |
| under 2 | 53, 192 | 13, 173 |
| more | 152, 261 | 170, 267 |

It costs about 0.15 cores. Threads and places were not timed apart.

A server that uses under 1.5 cores goes down to three threads, which a cheaper fleet would have come to. We first lowered that limit to 0.9. That made a server with 1,000 direct connections 12% dearer in one pair of runs.
So the limit is as it was, and does not apply while relays are read in rounds.

## Longer beats

| | µs a share | p50, ms | p99, ms |
|---|---|---|---|
| Eight cores, beats of 5 ms | 9.34, 10.47, 9.68 | 44, 44, 44 | 63, 63, 64 |
| Only signing every 9 ms | 8.41, 10.33, 9.14 | 50, 50, 50 | 70, 70, 70 |
| All steps every 10 ms | 7.96, 9.83, 8.67 | 50, 49, 50 | 70, 69, 71 |
| Four cores, beats of 5 ms | 8.26, 9.19, 8.19 | 46, 51, 46 | 78, 88, 70 |
| All steps every 10 ms | 8.23, 8.42, 7.59 | 52, 53, 51 | 73, 80, 72 |

We had believed that a beat's own cost hardly counts from 1,024 records on. It is a tenth, since each of 40 relays gets a packet. So all beats are long while a group has 512 records and half of the machine is busy.
The linger buys less for more time, and grows only from 80% on. With cores to spare, beats stay short. The rig's peers keep short beats, so ten real servers will lose more than 6 ms.

## A restart still unwraps

[The patch](kept-ticket-secrets.patch) keeps the newest 100,000 ticket secrets in one file, encrypted under a key that is derived from the newest unwrap key.

    go test ./test/oneserver -run none -bench Server -benchtime 1x -linger 1s -backlog 1 -for 2s -silent 3 -cores 0-3

| 40,000 hosts, four cores | Unwrapping | With the file |
|---|---|---|
| From the start until it takes connections, s | 1.34, 0.82, 1.38 | 2.84, 0.85, 0.93 |
| From then until all have resumed, s | 1.70, 2.18, 1.88 | 1.85, 1.49, 1.53 |
| Processor µs for a host | 159, 197, 178 | 158, 128, 133 |

**The target of 5 s holds without it,** and it gains a third of a second. That is not worth one more file of secrets, written every 5 s. In the real fleet, unwrapping was under 4% of a returning server's time.

If it is ever needed, three things make it sound. A seized disk shows nothing without the unwrap key, and with that key the checkpoints give the same secrets.
A secret is kept only if the very key that encrypts the file has opened its share. Otherwise a server that has lost an earlier key would sign for a key share that it cannot open (R8, R52).
And a re-keying voids the file, so nothing that a thief has planted with a retired key is believed. The patch has no tests, and nobody else has read it.

## Other wrong guesses

- **Building with a profile (PGO)** gains 3% at most: 9.89, 9.98, 9.65 and 9.09 µs, then 9.30, 9.90, 9.53 and 8.55, with the machine 2 to 9% quicker in three of the second runs. It compiles everything once more, and is left out.
- **Prefetching in a tight loop,** so that the walks of the page tables overlap. In a model it cost 30 to 150 ns an item, against 10 to 50 when the hints were spread between hashes. Dense arrays of bindings gained little more.
- **A profile blamed the prefetch of a binding.** Much of that was the load of its pointer from the table of slots. Asking for that first gained about 0.1 µs in a loop without the ledger: 1,092, 1,037 and 1,143 ns, then 988, 996 and 910.
- **0.3 µs of each share in the rig was not the share's.** An empty server counted its overdue lives again after two seconds, when the fleet had just arrived, and that count ran through the measurement. It now rests by the streams that it would read.
  Spread over its hour, that count is nothing. So this part of any gain against 42feac1f is the rig's, and no running fleet's.

## Not built

| Idea | At most, by the profile | Why not |
|---|---|---|
| AES-GCM with VAES | 0.1 µs | It needs a record layer of our own under TLS. |
| An HPKE recipient of our own | 0.04 | `crypto/hpke` is the independent check of our sender. |
| Curve arithmetic in eight lanes | 0.25 | Four checkpoints come in a beat, and each holds up its host's next batch. It is hundreds of lines of assembly under every signature. |
| Checking a checkpoint's two signatures as one sum | 0.05 | That accepts some signatures which readers refuse. |
