# An epoch that two clocks have dated ahead needs a grant that ends later

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If the clocks of a host and of a server were both far ahead during a save, that server withholds its key share. A rebuild that needs it says `unavailable`.

**What to do.** Ask for a grant that ends later.

**Breaks.** 4.

**Shown by.** `TestTwoClocksThatWereAheadForAMomentWithholdNoKeyShare`.

**Found by** a review.

**Evidence.** An independent tester showed it on the programs. Both clocks were 30 days ahead, and `status --wait` then passed. Under a grant of 14 days, that server and three others did not return the entry. All ten did.

**Cause.** A key share is withheld [if both dates are after the grant's end](date-from-a-clock-that-was-ahead.md), and neither is ever revised.

**What is left to try.** Also open a key share if the epoch's witnessed time, from seven receipts, lies within the grant. But receipts are sealed, so a server would need them from the investigator, or its peers' dates instead.
To open whatever it holds while a grant is in force would give up the last defence against clocks that are set back. No fix has been built.
