# A liar who had cuts from before a quiet hold could have a rebuild call held entries expired

Fixed.

**Found by** a review of [the servers' fix](outdated-cuts-can-be-handed-in.md).

**How it showed.** Cuts were signed before a quiet hold, and lying servers showed them. A rebuild reported those entries as `expired`, although the honest servers kept them, and `hosts` did the same. That breaks promise 47.

**Cause.** A rebuild knew only the holds of the cluster file, so one copy of such a cut was enough for it.

**Fix.** At the first cut that it is shown, a rebuild asks the servers for their sealed holds. A cut that those contest needs four servers, and the rebuild still reads what it can prove below it.
If such a cut is in a statement and does not count, the evidence gets the sealed hold, so that both verifiers pass over the cut too.

| Option that lost | |
|---|---|
| Leave that server's statement out | It may be an honest one's, and three silent liars would then make the rebuild incomplete. |
| Always ask for the sealed holds | A rebuild that meets no cut would pay for nothing. |
| Always put them into the evidence | Every bundle would show that there is an inquiry, and earlier releases could verify none. |

**Cost.** A rebuild that meets a cut takes one more round trip, and half a second more if four servers hang. A run over many hosts asks once a minute, so a hold that is placed during it counts from the next minute.
Evidence with the sealed hold shows that there is one, and the first bytes of the enrollments that it has spared.

**Test.** `TestLiarsCannotExpireWhatAQuietHoldKeeps` in `test/attack`.
