# An ended grant worked again where most clocks were set back

Fixed. What remains is a limit: a server that was off and starts alone cannot know for how long.

**How it showed.** Whoever set back the clocks of three honest servers, and had three liars, could read with a grant that had ended. The adversary holds the network, and so the time service.

**Cause.** A grant's end was judged only by wall clocks: the later of the server's own and the fifth latest of its peers'.

**Fix.** Each server keeps a steady time, which follows its wall clock but advances by between 99% and 200% of its uptime. It writes that down each minute, and asks its peers for theirs then and after each start.
A grant has ended once either time of the server says so, or that of four peers. That now holds for every question, and not only for key shares.

**The other options.** None was built.

| Option | Why not |
|---|---|
| A time that the authority signs each week, as a floor | It leaves a week open, and is one more order to spread. One wrong clock on the authority would end every grant. |
| A cut's date plus the retention, as a floor | It needs no new order, but a new cluster has no cut for 90 days. |
| The latest time that most clocks have agreed on | One hour of clocks that are years ahead would end every grant for years. The steady time is then an hour ahead, and right again after four days. |
| A steady time that takes on its peers' | A wrong one would spread, and could be removed only with most servers stopped. |

**Cost.** Three liars and one clock that is past a grant's end now have the others refuse it, for as long as that clock is wrong. It took two before. Each server makes nine more handshakes and one small write a minute.
If seven clocks are wrong alike when a server first runs, its steady time begins wrong. Its custodian then stops it and removes `steady-time`. The log says so if that time is ahead. One that is behind catches up by a day each day.

**The limit.** Take a server that stops while a grant is in force, and starts with the same time on its clock and no honest peer in reach. In one history it was off for a moment, and any four must rebuild.
In the other it was off for a year. It has the same disk, clock and messages in both, so it opens its key shares in both. What is left of the grant, and up to a minute more for each restart, runs out with its uptime. Four peers that know better end it at once.
A paused virtual machine whose uptime stands still is the same case. A revocation depends on no clock.

**Tests.** `TestSixClocksThatAreSetBackReviveNoGrant`, `TestTenClocksThatAreSetBackDoNotLengthenAGrant` and, for the limit, `TestAServerThatStartsAloneCannotTellHowLongItWasOff`, all in `internal/server`.
