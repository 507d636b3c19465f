# One silent name server stopped all writes

Fixed.

**Kind.** Writes can stop.

**Effect.** With the first of two name servers silent, a host that had to connect reached no server, and `status` called ten running servers unreachable. The system's resolver answered after 5 s.

**Breaks.** 40.

**Shown by.** `TestASlowLookUpServesAnImpatientCallersNextCall` and `TestSilentAddressesDoNotHideTheOneThatAnswers`.

**Found by** an independent tester.

**Cause.** One deadline of 2 s covered the look-up and all addresses, and each try began at the first name server again.

**Fix.** A look-up belongs to no caller, so it ends when the resolver does. If it is slow or fails, a call goes to the addresses that the last one gave. Addresses are called side by side, a quarter of a second apart,
and the one that answered last comes first. `status` starts its two seconds once the name is known.

**What lost.** A longer deadline would have needed the same change in over twenty callers, some of which must be quick, and would find a healed network later.
The first draft called the known addresses at once and looked the name up beside that. It lost one call after every move of a name, which an ordinary client does not, so a call now waits a quarter of a second for fresh addresses.

**Cost.** With one silent name server, each command takes the resolver's 5 s once: that was measured for `rebuild`, `search`, `hosts`, `audit`, `watch` and `publish`. Later calls of a daemon take a quarter of a second more.
