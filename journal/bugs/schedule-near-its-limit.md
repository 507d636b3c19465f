# One schedule of the simulator came near its limit

Fixed.

**How it showed.** `TestSchedules` played on for a minute with one schedule alone. A schedule counts as hung after three minutes of processor time.
Seed 80 took 63 to 82 s, where no other of the 200 took more than 17.

**Cause.** It ends with seven liars that edit entries. For every epoch of every answer, each of them fetched the true shares from the others again.
They were so slow that the last four rebuilds took seven simulated minutes.

**Fix.** A liar keeps the ciphertexts that it has recovered, up to 16 MiB. It tells the same lies, sooner. Seed 80 now takes 25 s. Fewer than four liars can recover nothing, so they are as they were.

**Cost.** None to the product. Schedules in which four or more servers reseal entries have other traces than before.

**Test.** `TestSchedules`. No test asserts a speed, so none fails without the fix.

**Found by** someone whom this entry did not record when it was written.
