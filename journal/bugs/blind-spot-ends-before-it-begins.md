# A blind spot could end before it began

Fixed.

**Found by** an independent tester.

**How it showed.** A search said `unavailable from 15:52:42Z to 15:51:33Z`. It was seen once, and that run could not be repeated.

**Cause.** By reading: a spot's two ends come from different places, such as the host's last proven time and the window's end. Nothing compared them.

**Fix.** Times that contradict each other date nothing, so such a spot covers the whole window.

**Test.** `TestABlindSpotNeverEndsBeforeItBegins` in `internal/investigate/search`.
