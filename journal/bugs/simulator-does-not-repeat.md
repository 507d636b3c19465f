# The simulator gave two traces for one seed

Fixed.

**How it showed.** At commit 8f558c0, `bin/sim -replay 80` gave the trace 02d5c892 in 22 runs of 24, and 4b474fbe in the other two.
The first packet that differed was a robber's offer at 6.592 s. The robber had no part in the cause. `-logs` and `-everything` mostly hid the difference.

**Cause.** Go's `select` goes through its channels in the order of their addresses, and starts their timers in that order. Addresses are not the
same in every run. We had the runtime note each random number that it drew and each timer that it started, in a buffer outside the heap, and compared runs.

1. At 1.887 s a rebuild's `awaitSeven` waited for two timers in one `select`. In 6 runs of 18 they entered the heap of timers in the other order. Nothing else differed until 6.449 s.
2. A timer for which nobody waits leaves that heap lazily, at a moment that depends on the heap's layout. At 6.449 s a store waited for its ticker again.
   In those six runs the ticker was still in the heap. In the others it had to be added, and drew a random number.
3. All later numbers were then shifted by one. They decide the order of timers that are due together, such as those of the robber's connections.

So any schedule could have had two traces, with or without a robbery.

**Fix.** In the simulator's runtime each channel gets a serial number when it is made, and `select` orders its channels by that. The product, the robber and the
checks are unchanged. With the fix, 42 runs of that seed at that commit agreed in every draw, every timer and every change of goroutine, up to 6.7 s, where we stopped them.

**Cost.** A seed's trace may differ from what it was before. A channel in `bin/sim` is eight bytes larger.

**Test.** `TestASelectDoesNotDependOnWhereItsTimersLie` waits for two timers that are due together, with their addresses in either order. Without the fix the
addresses decide which one wins. Only `bin/sim` has this test, and `TestMakeSimRepeatsBitForBit` runs it there.

**Found by** someone whom this entry did not record when it was written.
