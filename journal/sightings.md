# Sightings: the authority knows by its own clock how old an epoch is

**Part.** Keeping.

**Status.** Stands.

## The problem

Age was a date that each server stamped on each record. If the clocks of the host and of most servers [were behind](bugs/six-clocks-behind.md), today's entries looked 100 days old, and the next weekly cut took them.
The authority's clock checked only the cut's date, and not what lay below the cut.

To prove that something is old, somebody with a right clock must have seen it then. The authority is the one machine whose clock a person reads each week.

## The options

Only the last was built, so the other sizes are estimates.

| Option | |
|---|---|
| A grace period between hiding and erasing | Somebody must notice the wrong date in time, and each week of it costs 8% more disk. |
| The authority's last signed time as a floor under the servers' clocks | It bounds the error to a week, but only on servers that have heard it. One that has not may be the only honest witness among seven receipts. A wrong time from the authority would also never go away. |
| The date of each enrollment as a floor | It protects a life only for its first retention. |
| Delay: sign this week's consents a retention later | Today's consents are about what is old already, so that doubles the retention. |
| Signed weekly positions, kept and spread by the servers, in place of all dates | The same guarantee as below. It would remove the peers' clocks and the catalogue's ages, about 500 lines, and add 400. But it is a new order to sign, store and spread, and the old dates would have to stay for a retention anyway, and for grants. Early deletion would rest on the authority's clock and a check of it, where now the servers' dates are a second, separate guard. |
| **The authority keeps the positions, unsigned, in its own folder** | Chosen. |

## How it works

`expire ask` asks twice. The second question has a date that no clock reaches, and for that date a server lets neither age nor a hold stop it. So there is no new message, and no new signature or stored byte on any server.
The answers are consents in all but age, so the proof of a cut carries over: whatever is ever saved below that checkpoint existed when the authority saw them.
A later cut is the lower of the servers' cut and the highest sighting that is older than the date. It took about 300 lines, of which 8 are in the server.

- **Holds.** Clocks that were behind would also move a hold's first days to before its start. So under a hold, the sighting must be from before that start. The sighting itself ignores holds, or a release would wait for a whole retention.
  A hold with an end binds each life that is in the first sighting after that end. At first it bound only those seen before the end, and a review showed that a host which is enrolled during a short incident then had only the servers' dates.
- **An existing cluster.** Its first sighting has no date and counts as old, so expiry goes on without a pause, by the servers' dates, up to that position. `init` writes an empty one, so a new cluster has no such time.
- **Lost sightings** only keep more. At first an authority with none passed for that of an older cluster, which the same review caught, so a file outside their folder now says that they have begun.
  A backup from before the upgrade still looks older, since it is. `expire sign` says so.

## What it costs

- The weekly steps must begin in the first week. The earlier guide said to begin after a retention, and whoever does so finds nothing to cut. Taking each cluster's first real sighting as old would have spared them,
  but wrong clocks are most likely just after an installation. `--by-servers-dates` is the way out for disks that cannot wait. It is off because it brings the bug back.
- An entry stays for up to a week longer. With 90 days and weekly steps it is one day, since the sighting of 13 weeks ago is 91 days old. The alert for overdue lives moved from 10 days to 17.
- A revoked life is cut whole, or past a break, only a retention after a sighting has shown the revocation. Before then its host could still have filled the break.
- A sighting of 40,000 lives has about 8 MB, by arithmetic. The folder keeps some 18 of them, and all while any hold is published.
- The second asking walks a whole retention. That was not measured at full size.

The servers later came to sign their own time into a sighting, which mends [dates that are too late](bugs/clock-ahead-puts-off-expiry.md).
[The life between a re-keying and its publishing](bugs/life-between-rekeying-and-publishing.md) is still kept for too long.
