# A host takes its own slow link for hostile relays

Fixed.

**How it showed.** In the model of a host's routes, its link carried four fifths of what it wrote, and all relays were honest. It went direct, which takes two and a half times the bytes, and stayed so.
In twelve minutes it saved 39% of what the link could carry. That broke promise 40.

**Cause.** A host judged a route only by the time to its receipts.

**Fix.** It [compares the direct route's pace with that of its relays](../judging-relays.md), and returns if that is clearly lower (R45). It now saves 95% of what the link carries.

**What remains.** It still tries other relays, goes direct once, and calls the servers about every two minutes. The first test demanded that it open no route at all. No host can do that and also escape hostile relays
which play such a link, since the two answer alike until it calls. So that test now judges what is saved, over five times as long.

**Test.** `TestAHostWhoseOwnLinkIsTooSlowStaysWithItsRelays` and `TestAHostCannotTellItsOwnSlowLinkFromHostileRelaysWithoutACall`.
