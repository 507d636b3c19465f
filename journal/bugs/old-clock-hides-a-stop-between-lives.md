# A new life that started with an old clock and no network hid the stop before it

Fixed.

**Found by** an independent tester.

**How it showed.** A reinstalled host was down for 150 s, and booted with its clock an hour behind. The clock was put right, and the network came 130 s later.
Windows that began 130 s and 50 s before that start were `intact`, with no finding but `new-life`, in three runs of three. The same clock hid the late start of a first life.

**Cause.** The stop ended at the time that the next life claimed. Receipts checked such a claim [only within one life](stop-hidden-by-an-old-clock.md).

**Fix.** A life's first checked receipts say until when the stop before it may have lasted, and its first save dates the start by the uptime. Both verifiers do so.

**The same mistake elsewhere.** Entries that were sealed under the old clock claim a time before the window, and were left out of an `intact` one, also within one life. Uptimes were compared with the servers' times only from the first save on, when the clock was right again.
That save now dates all that the run has sealed before it, and such a window is `open`.

**Options that lost.** Receipts alone would call each honest start in an outage a stop as long as that outage. Uptimes alone are the word of whoever has the keys, and early releases sealed none. So receipts decide whether the stop is named, and uptimes say how long it was.

**Cost.** A rebuild checks the receipts at the start of each life that it reads. A machine that is suspended between its start and its first save looks like one whose clock was behind.

**Tests.** `TestAWindowThatBeginsBetweenTwoLivesNamesTheStopDespiteAnOldClock`, `TestAnOldClockDoesNotHideThatAHostBeganLate` and `TestAWindowIsOpenIfAnOldClockHasDatedABootsEntriesBeforeIt`.
