# `--not 10.0.0.0/24` also hid 110.0.0.5

Fixed.

**Found by** an independent tester.

**How it showed.** `search -e Accepted --not 10.0.0.0/24` had no hit and exited with 0, although there were logins from 110.0.0.5 and 210.0.0.5.

**Cause.** A network becomes its addresses as fixed texts, which also match within longer ones. For a pattern that adds hits, and for `--not` it takes true ones away.

**Fix.** Each address of `--not` counts only as a whole word, with or without `-w`. One of IPv6 may have no further group beside it. A name counts only in its own case.

**Cost.** `--not` with both addresses and other texts takes two walks over a hit.

**Tests.** `TestAnAddressRulesOutNoLongerOne`.
