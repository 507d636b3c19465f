# A body that took over 30 s got 400

Fixed.

**How it showed.** A client sent 4 MB at 100 KB a second. It got 400, which clients do not repeat.

**Cause.** The whole body had one deadline, and missing it counted as a malformed request.

**Fix.** The deadline is for each read. A body that stands still for 30 s gets 429, which says that nothing was taken and that the client should try again. Its refusal is still sealed, since the client may be dead.
A review found that eight trickling clients could then hold a listener for ever, so a body must also keep up 1 KiB a second.

**Cost.** A slow client can keep one of a listener's eight places for bodies for longer. The others' wait is sealed, as before.

**Test.** `TestASlowBodyIsTakenAndAStalledOneMayBeSentAgain`.

**Found by** an independent tester.
