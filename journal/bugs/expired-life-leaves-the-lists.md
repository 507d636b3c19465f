# A life that expired long ago was left out of the lists of the fleet, in silence

Fixed.

**Found by** a review of [what the judges excuse](judges-excuse-broken-promises.md).

**How it showed.** Once all of a life was cut, `hosts` and the commands for a whole fleet had it for one more retention, and for at most 90 days. Then they left it out, and did not say so. A search of that time could exit with 0.

**Cause.** `listedStreams` leaves those lives out, to keep promise 125. Take a fleet in which one life ends each day. A list with a row for each grows by 365 rows a year, so no list can keep both that promise and 27 as it was worded.

**Fix.** A server ends its list with the newest cut that it has left out, of the hosts that the reader may see. The fourth latest of those dates counts: a life is missing only if all honest servers that were heard have left it out, and they are four.
`hosts` prints that date. `search`, `audit` and `rebuild --all` are at best `open` if their window begins by then, unless each host is named. Promise 27 now says so.

| Option | Why it lost |
|---|---|
| The reader works the date out from the retention. | It cannot know whether any life has left. So each search without `--since` would exit with 5, even in a cluster that is a day old. It would also trust its own clock to match the servers'. |
| The reader asks for the older lives too. | A search of all time would rebuild each host that ever lived, only to hear that it has expired. And the question would change on the wire. |

**Cost.** One more frame in a list. An earlier release reads it as an ordinary cut, and so lists that one host. Servers of earlier releases do not send it, so the date shows only once enough of them are upgraded.

**Tests.** `TestThreeYearsOfChurnLeaveTheListsAsShortAsOneRetention`, `TestThreeLiarsNeitherHideNorInventTheLivesThatAListLeavesOut`, and `TestAPeriodThatReachesBackToUnlistedLivesIsOpen` on the programs.
