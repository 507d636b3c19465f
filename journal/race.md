# Why the race detector made clusters crawl

**Part.** Doubting.

**Subject.** Why the race detector made clusters crawl.

**Status.** Stands.

`test/attack` takes a minute, and under the race detector it was still running after ten. Tests failed there that pass alone in five seconds: a handshake
timed out, and rebuilds rightly called a stream's end `unavailable`. We took that for a starved machine, and for a while for a lost receipt. It was mostly neither.

**Pebble prints a stack trace whenever an iterator opens a file,** if it is built for the race detector. Go prints every trace under one lock. So once their first
segments were written, all the servers in a test's process waited for each other. That took a third of all processor time, and two thirds late in the run.

**The detector maps fresh pages for each large allocation,** and each fault on them interrupts all the process's cores.

`scripts/race` builds with a copy of Pebble that leaves out the trace, and has the detector overwrite its old pages. It checks all that `go test -race` does.
These are single runs of `test/attack`, on 32 cores that others kept at a load of 45 to 110, so the processor times say more than the clock.

| | Clock | User | System | |
|---|---|---|---|---|
| without the detector | 58 s | 138 s | 59 s | passed |
| `go test -race` | stopped after 5 minutes | | | under a quarter done; one test failed |
| old pages overwritten | 299 s | 1,446 s | 559 s | two tests failed |
| no stack traces | 145 s | 738 s | 549 s | passed |
| **both** | 107 s | 803 s | 198 s | passed |

Two other ways were reasoned, not built. Reading the catalogue on a fresh goroutine would only shorten the traces, and bends the product for a test.
Leaving Pebble out of the race build is not possible, since the build tag is set for all packages.

The same lock was behind much of [a question count that was too high](early-bugs.md#on-a-starved-machine-catching-up-took-a-question-for-every-few-hosts).
Without the traces, the busiest peer was asked 24 to 39 questions before that fix and 12 to 20 after it, where 50 are allowed.

## Not every package needs the machine to itself

Only eight packages have servers, or crowds of callers, in the test's own process. The other 66 used to run one at a time as well, and now run four at a time.
That took 203 s with their builds, where their tests alone add up to 538 s.

## One test spent its time on keys

Later `test/attack` took 17 minutes under the detector, of the 30 that it may. In a run of its parallel tests, `TestThiefCannotFrameHonestServers` was alone after five minutes.
Its thief makes 73,728 batches, and for each of them the harness opened all ten key shares again to get his ticket keys. It now does that once for each epoch, and offers the same batches.

| Under the detector | Before | After |
|---|---|---|
| That test, on eight shared cores | stopped after 12 minutes | 73 s |
| `test/attack` | 1,039 s on sixteen shared cores | 534 s on eight |

The second row also has this change: six cases that mostly sleep, for some 20 s each, no longer run one after another. There are still at most three sites of their own at a time.
The other tests that run alone were left so. Some of them weigh the heap, or look at the servers after a fixed time.

## How much margin three tests of the emitter have

These failed under the detector at a load of 400. We timed and profiled each alone under it, and then gave each a twenty-fifth of one core.

| Test | Its limit | It takes | With a twenty-fifth of a core |
|---|---|---|---|
| `TestARelayPassesOnALargeClusterFile` | 20 s to open | 1.4 s, about half of it to parse the file | It fails. |
| `TestASpoolThatHasFilledItsDiskFreesItselfAfterManyStarts` | 30 s to save | 3.3 to 3.5 s | It fails: its ten servers took 150 s to become ready. |
| `TestARelayThatDeliversToSevenDoesNotTakeTheMargin` | 60 s for each wait | 18 s in all, with 3 s of processor time | It passes in 32 s. |

The profiles show no needless work, so the tests and the product were left as they are.

## Arithmetic, and threads

The detector was 15,200 of the 27,900 processor seconds of all checks. A profile of an emitter's test showed most of its calls to come from the arithmetic of Ed25519 and ML-KEM, in handshakes and receipts.
A build tag is set for all packages, but the compiler's `-race=false` can be given to some. `scripts/race` gives it to Go's own packages for the curve, the lattice and SHA-3.
The price is that a race is not seen if one of its two accesses is made inside those. All of our code is still watched.

A test's process also used all 32 threads, although it shares the machine with twenty others. The queue now gives it eight.

| Processor seconds, single runs on a busy machine | Before | Without the arithmetic |
|---|---|---|
| `TestOneHostileRelayStopsNothing`, on eight cores | 45 | 24 |
| `TestALiarCannotMakeRepairTakeASavedBatchForJunk`, which mostly copies | 61 | 52 |

| Then, with this many threads: seconds; processor seconds | 32 | 8 | 4 |
|---|---|---|---|
| `TestOneHostileRelayStopsNothing` | 4; 34 | 5; 23 | 7; 21 |
| `TestWorstCaseForEveryThreeLiars` | 31; 107 | 31; 87 | 51; 83 |
| `TestASecondFaultDuringCatchingUp` | 22; 112 | 26; 103 | 28; 95 |
