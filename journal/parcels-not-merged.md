# Parcels are built, and not yet merged

**Part.** Saving.

**Subject.** What voting, echoing and signing by parcel gains by itself, and what has to happen before it replaces runs of echoes.

[parcels.patch](parcels.patch) is the whole change against 67336102: servers, relays, the specification, the model, the attacks and the upgrade.
Apply it with `git apply`. It brings two decisions of its own, `parcels.md` and `packing-parcels.md`, which have the options and their numbers.

## What it gains by itself

A relay packs up to 64 batches under one root, and a server makes one echo, one tally and one leaf of a commit for them. The ledger still judges each batch.

These are alternating runs of a5169945 and of the patch, on 32 AMD EPYC cores that ran nothing else, at 417,000 shares a second with three peers silent.

    go test ./test/oneserver -run none -bench Fleet -benchtime 1x -linger 64ms -tick 6ms -silent 3 -for 12s -ahead 4s -cores 0-7 -own-cores 16-31

| | Runs of echoes | Parcels |
|---|---|---|
| µs a share | 14.59, 13.06, 12.66 | **13.63, 12.34, 11.60** |
| Of that in user space | 10.69, 11.56, 11.23 | 10.68, 10.91, 10.28 |
| p99 to a receipt, ms | 1,056, 75, 67 | 101, 66, 65 |
| Refused | 122,562, 0, 0 | 10,303, 0, 0 |
| Memory, GiB | 7.0, 13.1, 13.1 | 13.1, 13.1, 13.1 |
| A signature's check in the rig, µs | 97, 98, 96 | 98, 97, 93 |

The first pair ran on memory that had never been touched. This machine was about a sixth slower than that of [the cheap gains](cheap-gains.md), and its host took time away, so compare only within the table.

*Wrong guess:* that parcels were most of a prototype's gain from 12.1 to 7.7 µs. **They gain about 0.7 µs, or 6%.** Counting fell from 640 to 62 ns a batch, but runs had already taken the rest of what could be shared.
The prototype also kept each stream's state without pointers, and allocated nothing for an item. We infer that most of its gain is there. Two single runs on a busy machine even had parcels dearer: 11.3 for 10.1, and 15.9 for 12.8.

In a profile at 125,000 shares a second, of about 10 µs, the ledger's entering and storing take 2.5, naming and checking 2.1, and counting, echoing and signing 1.5. Reading and TLS take 0.9, and so does the store. The roofline is 2.5 in all.

## What it costs

- A direct host's batch is 0.5 to 0.7 µs dearer to count, and has 26 bytes of echoes from each peer, where it had 13.
- The write path grows by about 270 lines, and hosts get 6% more bytes from their relays.
- Saving pauses once during the upgrade. That took 1.1 s in one run.

## Why it waits

It changes the rule on which every receipt rests, and the whole suite has not run on it. So far:

| Check | State |
|---|---|
| The tests of the server, the relay and the fanout; the exhaustive model, with nine new rules | They passed, some before the last commits. |
| A review against eleven known holes, and attacks on real programs | No hole in safety. Two in liveness were found and fixed. |
| Schedules | 520 passed, 180 of them on the final code. 2,000 are wanted. |
| `.ci/run`, `make planted` whole, 30 repeats of its attacks | Not run, or 15 repeats. |
| Eviction from a full waiting room, and lost keys inside a parcel | Only read by the reviewer. |
| Three changed tests: the two of the upgrade, and one of a revocation | No second reader yet. |
| A whole fleet that goes direct | It would pass the halved limit of 262,000 echoes a second from a peer. |

The patch also fixes [thieves who fill the waiting room](bugs/thieves-put-off-larger-batches.md). It lacks its lines in the changelog, which must tell of the pause and reword promise 68.

## A trap in the rig

If the server cannot be started, `BenchmarkFleet` waits for ever. A relative path for `-program` did that to six runs. Whether it also explains [the run that did not end](cheap-gains.md) is not known.
