# Relays that deliver to seven servers keep the others unsettled under load

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** Hostile relays that deliver to only seven servers keep the other three a little behind, and unsettled, for as long as hosts write. Nothing is lost.

**What to do.** Drain those relays.

**Breaks.** 42.

**Shown by.** `TestServersThatRelaysLeaveOutSettleSoonUnderLoad`, which can miss it.

**Evidence.** It was shown on the programs, as follows. This page once called it a limit. But a host could keep its relays, and send only the missing shares straight to the three, at a bounded rate. That has not been tried.

The servers really do lack saved entries at every moment, so to call them settled would give a false margin.

**Found by** the promise check, in `liars`. It was seen once, on a starved machine, and was long listed as a stall without a cause.

**How it shows.** Three servers lie, and all relays deliver only to those and four others. While the hosts write, there is hardly a moment at which all honest servers count no stream as unsettled.
They are ready, and nothing is lost. They settle once the load ends or the relays are honest. But the margin stays low, and a wait for it can fail. That breaks promise 42, as the check reads it.

The scenario was played twice on four crowded cores with three such relays, and the status was read each second for 90 s. With seed 1, one look in 84 had all seven settled. Servers 7 to 9 were
up to about 2,000 entries behind, in up to five streams. That number rose and fell, and did not grow. With seed 2, which draws other liars, all 72 looks had. So `liars` can fail by chance whenever it draws such relays.

**Cause.** Repair does not stall. Three servers get each batch only by repair or resending, and by then newer ones have been saved without them. `status` counts every stream of which a server
may lack something saved (R24), and they really do. Liars seem to draw that out, which has not been traced. Without liars, and with half the hosts, the one run of a like test passed.

**Why the hosts cannot mend it.** A host sees seven receipts, and three words that leave its newest batches out. Two histories give exactly that:

1. All its relays are hostile, and leave out three honest servers.
2. Its relays are honest, and those three servers lie.

If hosts left their relays in the first, three liars could send the whole fleet direct in the second. So hosts resend what the words leave out (R31).

**What was considered.** A server could name the latest time before which it holds all saves, and `status --wait` could end once that is later than its own start.
It would then tell an operator to go on, although it knows that the newest entries are on only four honest servers, and will always be.

**The honest answer** is ready, and unsettled. Replace the relays and the liars, before any other disk.

**Test.** `TestServersThatRelaysLeaveOutAreReadyAndSayWhatTheyLack` in `test`.
The marked test, `TestRelaysThatDeliverToSevenCannotKeepTheOthersUnsettled`, had come to fail for another reason: its 20 s ended within the servers' first probation.
It passes now that it waits for longer. We infer that its liars withhold their echoes, so that the hosts leave the relays.
