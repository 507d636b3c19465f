# A simulator that does not fail by chance

**Part.** Doubting.

**Subject.** How the schedules among the tests came to repeat, and what they now reach.

**Status.** Stands.

## The problem

The tests played 200 schedules on stock Go, where no two runs are alike. One in five switches to agreement, and could meet what a thief may do to unmarked epochs. The judge excuses none of that.
It is rare: 240 such schedules in a row passed. But a failure could not be replayed.

| Option | Outcome |
|---|---|
| The judge excuses what is saved after an early theft. | It would be weaker than it was. Not built. |
| The tests play on the runtime that repeats. | Chosen. A mutex whose holder sleeps stops the clock there too. Ten schedules under the race detector stay on stock Go, each as a test of its own. |
| Clones, and thieves who meet the host, wait for the switch. | Chosen. The host is then judged as strictly as with agreement from the start. |
| In half of those schedules, such a thief strikes at once and destroys the host. | Added after a review found that no thief attacked an unmarked past any more. |

No schedule now has a host that saves beside a rival and then lives through the switch. `test/attack/switch_test.go` and `rebuild/switch_test.go` have single cases of that.

The test also demands that some events happen at all, and two of those came only twice in 200 schedules. Any change to the product could have drawn none. So it plays on, to at most 800, until it has seen each.

## Two schedules had a fourth fault

At c4e86c87, the seeds 2808 and 2911 stored two rivals. We traced each vote on each disk. In 2911 a server voted for one rival, and got an empty disk. A second later the simulator called it refilled, since it lacked nothing saved,
and took over a third liar. The server was still on probation, and voted for the other rival. Seed 2808 had two such servers beside two liars.

R9 counts a server as a fault until it has its votes back, so the simulator's count was wrong. The other 1,198 of the seeds 2001 to 3200 passed.

A server now stays a fault until it says that it is whole, if it holds neither of two rivals that were signed before its loss. Both seeds then pass.
That drew all schedules anew, and seed 19 then met [a stall in the product](bugs/one-batch-a-minute-behind-a-hostile-relay.md). The correction, first made in 54622878, landed with the fix for that. All three seeds passed then.

## Cost

A profile of four schedules was flat: 21% for handshakes, 14% for checking signatures, and 6% for the judge's search of the disks. The simulator's copy of Go now remembers the signatures that it has made or checked.
Seed 1092 took 82 s, of which 38 went into liars opening the same key shares again. They now keep the secrets. Neither gain was timed by itself. With more thieves in them, 200 schedules still take about 1,300 processor seconds on a busy machine.

## Planted bugs

| Bug | What reaches it | Result |
|---|---|---|
| `secured-alone`, `secured-by-six` | At a marked record's first honest receipt, seven servers must have been able to store it (R41). | Caught by seed 1. |
| `marked-before-the-switch` | The fault `early-marks`. | Caught by seed 9. |
| `nothing-is-ruled-out` | After healing, liars show a rival while honest servers are away. | It passed 80 seeds while it took out only the filter, since a checkpoint's receipts now back that up. It now takes out both, and is caught by seed 1. |
| `receipt-for-a-fingerprint` | No server may serve a saved, marked batch with a robber's signature. | Caught by seed 73. |

## The planted bugs that 40 seeds missed

**One fault had nearly stopped striking.** `votes-not-copied` and `only-near-rivals` passed 13 schedules that should have had a lone record. The fault waited for the lone server's receipt, which R41 forbids unless liars vouch for the record.
It struck in one of four such schedules, and that was enough for the test of coverage. It now waits for that server's disk, and struck in 20 of 20. No rule of the judge changed, and 39 schedules with it passed.
The unit test of rivals had only two epochs, and so missed `only-near-rivals` too. It now has three.

| Bug | In the simulator | Fails an ordinary test |
|---|---|---|
| `votes-not-copied` | Caught by seed 42, after that repair. | yes |
| `only-near-rivals` | Caught by the seeds 52 and 92, likewise. | yes |
| `window-begins-late`, which now drops the first entry in the fold | Caught by seed 2. | not tried |
| `receipt-for-a-fingerprint` | Caught by seed 73. | yes |
| `believes-any-rival` | **Not caught** by about 100 seeds. | yes |
| `rekeying-hidden`, `cut-passes-missing-numbers`, `two-witnesses`, `loss-not-noticed` | **Not caught** by 40 seeds, and no more were played. They once took 247, 371, 34 and 65. | yes |

We did not aim faults at the last five, since that would draw all schedules anew. If no schedule catches such a bug, `make planted` runs the test that `planted/rare.go` names, with the bug and without it.
It then says `UNREACHED`, and fails.
