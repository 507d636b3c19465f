# A search missed text in encodings that its guide lists

Fixed.

**Found by** an independent tester.

**How it showed.** `C:\tools\x64\mimikatz.exe > out.txt` had no hit in a Windows event, and the search exited with 0. Nor had JSON in a form, XML in a URL, or a reverse lookup in `iP6.aRpA`.
A second tester added Python's `\'` and `\U0001f600`, XML within XML, and XML's characters by number.

**Cause.** The decoders ran in one fixed chain, so a wrong guess of one spoiled the text for all later ones, and no other order was tried. The reverse zone was known in two cases only.

**Fix.** [Every decoder is tried on every view](../every-order-of-decodings.md). An entry with too many views is a blind spot. `--ip` also reads NAT64, defanged colons, and a number after a user's name in a URL.

**Cost.** The index is at version 2. An index of version 1 opens and gives leads, but its hours are read, since it may lack any word. The decision has the times.

**Tests.** `TestATextIsFoundUnderEveryNestingOfEncodings`, `TestAnEntryWithTooManyViewsIsABlindSpot`, `TestAnIndexOfAnEarlierReleaseGivesLeadsAndHidesNoHit` and `TestAnAddressIsFoundInEachOfItsForms`.
