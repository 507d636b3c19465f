# Three cheap gains for a server

**Part.** Saving.

**Subject.** Hashing in pairs, the ledger's lock and signing once in a beat, each timed alone, and why the rig's surveys were refused.

**Status.** Stands.

## The problem

A share cost a server about 12 µs at 42feac1f, and 40,000 hosts took 14 s to open. Prototypes had suggested three changes that need no new protocol.

| Change | Gain by itself | Verdict |
|---|---|---|
| Two SHA-256 states at once (84d6085e) | 11.6 µs a share for 13.6, or 14% | Stays, for servers only. |
| No lock to find a known stream (d958989c) | 40,000 hosts are open in 4.6 s for 12.0. A share costs the same. | Stays. |
| Signing once in a beat | None: 11.5 for 11.7, inside the range | Left out. |

## Method

Each pair of commits ran alternately, on a virtual machine of 32 AMD EPYC cores that ran nothing else, with the store on an ext4 disk. That is 417,000 shares a second, with three peers silent.

    go test ./test/oneserver -run none -bench Fleet -benchtime 1x -linger 64ms -tick 6ms -silent 3 -for 12s -ahead 4s -cores 0-7 -own-cores 16-31

Where a table has times to open and to resume, this ran before it each time, with the driver on cores 16 to 31:

    go test ./test/oneserver -run none -bench Server -benchtime 1x -linger 1s -backlog 1 -for 1s -silent 3 -cores 0-7

Each table had a fresh machine, so compare only within one. No run was left out. The very first run on a machine costs about 2 µs more in the kernel, probably for memory
that has never been touched. That always falls on the older commit, so two of the tables have the time in user space too.

## Why the server refused 151,000 requests in each run

**The rig was wrong, and the server was right.** A relay writes its clock into each offer, and the server works out from that how long offers queue (R17). The rig left the field at zero.
So the server saw a queue that grew by a second each second. It stood back as it should: it put off merges and repair, and answered each survey with "this server takes nothing that is resent just now".
The rig asks 8,000 surveys a second, for 19 s by default, which is the 151,000. Our runs last 16 s. No share was among the refusals that we printed.

| The first run of each was a warm-up | Without the clock | With it (80a48618) |
|---|---|---|
| Refused | 127,101, 127,606, 127,553, 127,586 | 0, 0, 0, 0 |
| µs a share | 13.75, 11.26, 11.95, 11.26 | 11.46, 11.88, 12.22, 10.48 |
| p99, ms | 76, 62, 62, 62 | 64, 64, 65, 63 |
| Writes for 1,000 shares | 41, 43, 43, 44 | 27, 27, 27, 27 |

Earlier figures of this rig are thus those of a server that answered no survey. But a refusal took a write of its own, which a word does not, and the cost of a share is the same within the noise.
Two later runs refused about 10,000 requests, while they had a real backlog.

## Hashing in pairs

`tune/lanes` had sixteen states of `crypto/sha256` take turns, a block each. Now about a hundred lines of assembly interleave the rounds of two states, and a message that ends is replaced by the next.

| | Before | In pairs |
|---|---|---|
| µs a share | 14.61, 14.04, 13.11, 12.93 | **11.45, 12.56, 11.78, 11.02** |
| Of that in user space | 11.20, 12.97, 12.10, 11.96 | 10.27, 11.47, 10.79, 10.00 |
| p99, ms | 78, 67, 65, 65 | 65, 65, 64, 64 |
| A signature's check in the rig, µs | 82, 84, 83, 84 | 82, 83, 79, 78 |

The medians differ by 14%, and those in user space by 12%. The machine was 5 to 8% quicker in the last two runs with pairs, going by the signatures. So the true gain may be nearer to a tenth, which is just what [a trick must earn](tricks.md).
In one run of `BenchmarkTen` on a busy machine, ten nodes took 0.79 µs for 1.18, and ten shares of 449 bytes 2.25 for 3.04.

**Only `serve` uses the assembly.** The prototype used it in every program. But [we had taken such code out before](rebuild-in-lanes.md), since it lay under every proof. Hosts and readers therefore keep to the library, and gain nothing.
In each test on real processes their sums have to agree with the servers'. A processor without the SHA instructions keeps to the library too.

The prototype also kept each running state in the caller's sum, which saves a copy. Here it is in the lane, so both ways write the sums at the same moment.

## The ledger's lock

Each new stream took the writer's side of an `RWMutex`, and so waited until every reader had had a core. Known streams are now found in a `sync.Map`.
One look-up still takes the lock: the one that finds nothing. It may have come to pass on a cut, while the stream's state is being made from what the store said before.

| | With the `RWMutex` | Without |
|---|---|---|
| 40,000 new hosts are open, s | 11.67, 12.11, 11.98 | **4.33, 5.14, 4.59** |
| Processor µs for a first checkpoint | 1,260, 956, 1,050 | 795, 894, 828 |
| All have resumed after a restart, s | 2.48, 5.73, 1.71 | 1.59, 1.62, 1.70 |
| µs a share | 11.47, 11.60, 11.53 | 10.75, 11.81, 11.17 |
| p99, ms | 66, 63, 64 | 64, 64, 64 |

The first checkpoints now keep about seven of the eight cores busy, so only cheaper checks could shorten that further. The gain for a share is within the noise.

## Signing once in a beat

The signer rests for 2 ms after each signature. The guess was that resting until the next beat would save acks, and up to 0.9 µs of writes to sockets. The whole change, in `commit/sign.go`:

    -		time.Sleep(signEvery - time.Since(began))
    +		time.Sleep(beat.Wait(time.Now(), time.Since(began), beat.Short))

| | Every 2 ms | Once in a beat |
|---|---|---|
| µs a share | 13.03, 11.10, 11.65 | 10.90, 11.48, 12.10 |
| Of that in user space | 9.54, 9.92, 10.39 | 9.37, 10.24, 10.83 |
| Writes for 1,000 shares | 25.6, 26.2, 22.9 | 26.5, 26.6, 24.3 |
| p50, ms | 47, 47, 58 | 46, 47, 49 |
| p99, ms | 79, 563, 264 | 66, 66, 74 |
| Refused | 0, 11,421, 8,877 | 0, 0, 0 |
| Seconds that the cores waited for their host | 8, 14, 46 | 2, 16, 48 |

**The guess was wrong.** The count of writes did not fall. It is 11,000 a second, and one to each of 40 relays and nine peers in each beat would be 9,800. Peers echo once in a beat, so the server already signs about that often.

The two bad p99s were each one episode, in the last seconds of a run. We did not find their cause. The host was taking time away, and on the next machine the same commit had 64 to 65 ms in all four runs.
So we do not credit the change with that. The rig's peers all keep the same beat. Real ones whose clocks differ may cause more signatures, which was not measured.

## All together

The rig of 42feac1f was given the relay's clock too. The newer commit also has all other changes that lie between the two.

| | 42feac1f | 84d6085e |
|---|---|---|
| µs a share | 11.65, 11.79, 11.06 | **did not end,** 10.41, 9.71 |
| p99, ms | 75, 65, 65 | lost, 64, 63 |
| 40,000 new hosts are open, s | 11.28, 12.05, 12.11 | lost, 4.35, 4.32 |
| All have resumed after a restart, s | 4.20, 1.70, 1.70 | lost, 1.86, 1.68 |
| Memory, GiB | 13.1 | 13.1 |

## What is not explained

**One run of `BenchmarkFleet` at 84d6085e did not end,** and was killed after 140 s, where both benchmarks take 40. Its output was lost with it. The machine had used 246 processor seconds, against about 262 in a whole run.
So it probably played its load and then waited. The rig waits without a limit for an answer to every request, so a single one that the server never answers would look like this. So would a fault of the rig's.
The other 29 runs on this page with the relay's clock ended. So did 30 short ones with 2,000 hosts and 8,000 surveys a second, on a busy machine. Reading the code that sends words showed no way to lose one.
To find the cause, repeat the full load under `timeout -s QUIT`, which prints where the rig waits.
