# A clock that is put ahead before a stop hid that stop from the windows inside it

Fixed.

**Found by** the developer who fixed [its mirror image](stop-hidden-by-an-old-clock.md).

**How it showed.** An intruder puts an idle host's clock five minutes ahead, stops the emitter, and puts the clock right. Five minutes later he starts the emitter again.
A rebuild and an audit of a window in those minutes were `intact`. With the network cut he could do the same to a busy host, by moving the clock a minute in each epoch. He needs no key.
A tester repeated this on separate programs, whose emitter was built with a clock that can be set. In a stop of 200 s, each window that he asked was `intact` before the fix.
Now those that end over 80 s after the last receipts are `open`. Hosts that ran on through an outage of 200 s stayed `intact`, also with three liars.

**Cause.** A time that passed the window's end was confirmed by the receipts of the next checkpoint, even if that was of a later run, whose clock was right again. What came before looked like an outage.

**Fix.** A batch is sealed after the receipts that it carries, so those show until when a run has truly lasted. If the clock passes a window's end that lies over 80 s after the last of them, the same run has to carry
later ones, or else the window is `open` (R25). A clock that is usually ahead gets as much more, up to 190 s in all. Both verifiers have the rule, and an audit has it by [rebuilding its period's last moment](audit-can-still-miss-a-wrong-clock.md).

**Cost.** An honest emitter that stops or crashes in an outage looks the same. A window that ends in that outage, after its first 80 s, is `open` for good, with all its entries.
If the emitter runs on through the outage, the window is `intact` once its backlog is saved, but its rebuild now reads on to the end of the outage.

**Limits.** A stop can still be dated late by those 80 to 190 s. At first the rule said nothing of [a life that had carried no receipts](fast-clock-before-the-first-receipts.md).
[A freeze could still be hidden](late-receipts-hide-a-freeze.md).

**Tests.** `TestAStopIsNotHiddenByAClockThatIsAheadBeforeIt` and `TestARebuildReadsOnToTheEndOfAnOutage` in `rebuild`. `TestBundlesOfWrongClocks` in `test/verifier` compares both verifiers on such hosts.
