# The simulator expected a probation of a server that had lost no share

Fixed.

**How it showed.** In seed 900027 a running server lost `cluster.json`. Ten seconds later it said that it was whole, and lacked a batch that had been saved 0.7 s before. The simulator called that a breach of R36.

**Cause.** The check was wrong. It demanded of every server that has lost any file all that is saved in the next ten seconds. That is owed because a receipt of the lost disk may help to save such a batch.
But a running server writes this file again from its memory, and has lost nothing that it had signed for. So it rightly begins no probation. It lagged because hostile relays sent it nothing, as any sound server
may. The margin speaks only of what was saved before the lists on which it rests, and `status` says how old those are (R24).

**Fix.** The exception is for five files, which hold no share and no checkpoint, and only if the server runs on. It still counts as a fault, so the schedules have the same faults as before. It owes all that was saved before that loss,
and all that an earlier loss demands. One thing is stricter: its receipts used to lapse when it said that it was whole, and now it has to hold all that it has signed for, unless another loss can have taken that.

Seed 93058 later showed the same for a file of the catalogue, which a running server makes again from its segments. Those files now have the same exception, and the same stricter demand.
An independent tester traced that, and a review checked it.

**Cost.** None. The planted bugs `no-probation` and `stale-receipt-counted` are both still caught by seed 1. Without the fault `stale-receipt`, this very check catches the former in 36 of the first 150 seeds.

**Tests.** `TestWhatAServerOwesAfterTheLossOfAFile` and `TestAHarmlessLossDoesNotShortenWhatIsOwedForAnEarlierOne` in `internal/lab/sim`.

**Found by** the simulator.
