# A request with a key was stored twice across the upgrade, with no finding

Fixed.

**How it showed.** Release 93b3c97c answered 503 in an outage, and was stopped. The client sent the request again to the next release.

**Found by** an independent tester.

**Cause.** The earlier release kept no keys in its spool. A change of spool had a note for that, and the upgrade had none.

**Fix.** The roster of inputs says whether the spool has all keys. If it may not, and has had a listener for requests, the first request with a key gets a `dropped` note. The copy itself cannot be avoided, since nothing was kept by which to know it. A note at the start would also have alarmed all who use no keys.

**Cost.** That one note also comes if the request is new.

**Test.** `TestTheFirstKeyAfterAReleaseThatKeptNoneIsNoted`.
