# Calls through a third site

**Part.** Saving.

**Subject.** How servers agree while the link between two sites is cut.

**Status.** Stands.

Agreement takes seven servers that hear each other. With sites of four, three and three, one cut link and one server down left no such seven.

| Option | Why, or why not |
|---|---|
| Sign each frame of echoes, and let anyone forward it | An echo's tag is under the key of one link, so signed frames would need whole names: 32 bytes for 12, and a signature check for each frame. |
| Forward only echoes, under a key that the two ends share | A server that hears only five peers also cannot finish a start (R16), and late echoes need questions. Each of those would need forwarding of its own. |
| **Pass the whole call on, as bytes** | Built. TLS already runs from end to end, so there is no new cryptography, and lists and questions go the same way. |

The first sketch tried a detour after each failed call. A server that is merely down would then have cost each peer a handshake with a helper twice a second. So a detour is for a whole site,
and begins only if a server of the third site says that it hears that site.

**What is left.** If a link is cut between only some machines, relays and direct hosts make no detour, and servers make one only while they hear too few peers for any save. A lying helper can delay echoes by just under a second. Repair through a helper is paid from the same account
as the echoes, and may delay them. A helper's own socket to the far server is charged to no account, so each peer can take up to twice its number of files.

## When a detour begins

[The protocol](../docs/protocol/saving.md) has the rules and their reasons. These are the details that it leaves out.

A server that reaches nobody in a site, while a third site hears it, has the servers there pass its calls on, in turn. One that delays echoes by a second is passed over.
Relays and direct hosts do the same for their own calls, once their saves have stalled.

**A cut link cost 12 s, or 26 with three servers out.** Each step waited for a timer that has to outlast an overload: 5 s for echoes, 4 for a ping, 4 for a call, and 5 before a host left its relay.
Relays made no detours at all, so each host of a site had to find a relay elsewhere by itself.

Shorter timers would take an overload for a cut link, and add handshakes to it. So the first sign is now one that an overload does not give: **no machine of the site takes or refuses a bare TCP call** within 400 ms.
A server tries that after 1.2 s without echoes from the site. A carrier tries it once in each stall of half a second, or of four times its last save. The old timers stay, for a proxy that takes calls and passes nothing on.

`TestACutLinkBetweenSitesCostsThreeSecondsAtMost` has 30 hosts and six relays in three sites, on the fake clock. This is the longest wait in ms, and each row adds to the one before.

| | Ten servers | Three dead | Three dead, no relays |
|---|---|---|---|
| Servers and direct hosts go by silent machines; relays wait for the link, which is back after 6.7 s | 6,922 | 8,293 | 4,390 |
| Relays make detours too | 1,330 | 4,309 | 4,324 |
| [Questions](questions-in-an-overload.md) go on with overtaken votes, and a stored record is asked about at once | | 3,014 | |
| All rests end when a question helps again, and the router wakes when a site falls silent | 1,310 | 2,790 | 3,012 |
| **A peer's queued questions go in one round trip** | **1,310** | **2,070** | **2,150** |

*Wrong guess:* that noticing the cut was most of it. With three out, the links were up again after 2 s, and the votes whose echoes had been lost took 2.3 s more.

With real processes, nine hosts of 42feac1f, three servers down and a firewall for the cut, the backlog was gone within 2 s in one run, and two more cuts had longest waits of 2.0 and 4.6 s.
Two cuts on processors that another experiment filled had 7.3 and 7.5 s, which was the whole cut. That firewall missed connections that were older than its rules, so **the cuts were partial.**

We reproduced that on real processes. A server that still heard one far peer, over such a connection, never took the site for cut off, and heard too few for any save. A real link can fail so too.
A server that hears fewer than six peers now judges a site by those of its servers that have fallen silent. Such a detour lasts only while saves need them, or a liar could keep its site on one by taking no calls.

| Real processes, three servers down, on a busy machine | Cuts | The longest pause of any host's confirmations, s |
|---|---|---|
| Before, in a run that happened not to be affected | 8 | 1.8 to 2.8 |
| Before, with hosts of 42feac1f, in two runs that were | 8 | 1.7, 4.2, 6.3, and five times the whole 8 s |
| After, with the firewall mended | 4 | 1.9 to 2.2 |
| After, with the old firewall, which cut nothing that mattered in four of them | 6 | 0.1 to 1.8 |

The model with one pair of servers spared has 2.2 s. With a fifth of a core for all servers and relays, which is an overload by itself, a cut still took all of its 8 s.

The whole fleet on real machines, with all ten servers, had a median of 0.3 to 0.7 s while a link was cut, and a p99 of 4.9 s in its worst second. **So 3 s is not met there.**
When a whole site returned after 8 s, saves fell to between a sixth and four fifths of the load for 5 s. Its servers had 100,000 open votes each, which only questions could decide. We have not traced that dip.

A carrier asks all helpers at once, since those of its own site are cut off too, and take seconds to fail. Each wins only once in a round, so a quick liar cannot keep the turn.

| Not built | Why |
|---|---|
| A host moves to a relay of another site at once | It has to guess which site, and hosts of 42feac1f would not do it. In an outage all 40,000 would shake hands anew. |
| A peer echoes all its open votes again on a new link | Far cheaper than questions for a whole fleet, but it is a new way for an echo to come about, and needs its own argument for R36. |
| All votes count as late when a link is made anew | One liar could then have everything asked about, in any overload. |

**What is left.** Under the fleet's load each helper would take in about 130 MB/s more, by arithmetic, and a million votes would be decided by questions. That has not been measured with three servers out.
A liar among the helpers still costs its turn of 3 to 5 s. A host whose two relays both lie beyond the cut still looks for others, which takes over 5 s.
