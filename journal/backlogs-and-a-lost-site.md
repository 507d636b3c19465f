# What a backlog is worth

**Part.** Keeping.

**Subject.** Why a relay keeps a share until it is stored, when six servers may take it by themselves, why repair no longer waits for a replay, and why absent servers' shares are not kept on other servers.

**Status.** Stands.

## The problem, and how we knew

[Replay](replay.md) was built as a way to catch up faster, and its comments said that nothing bore on it. Independent testers showed that wrong in both directions.

- **Entries did depend on it.** Three servers were away, and the site of four was then destroyed. The relays had the only fourth shares, and every ordinary next step lost them:
  [a restart](bugs/relay-frees-what-is-not-stored.md) in 3 of 3 runs, and [a re-keying](bugs/one-new-key-spoils-a-backlog.md) in 7 of 7.
- **Saves and repair did depend on it.** Repair and resending gave way to a replay for up to ten minutes, so [a replay could stop a host's saves](bugs/replay-holds-up-repair-and-saves.md).

## The invariants

**A share that could still save an entry is dropped only once it is stored.** And **nothing waits for a replay.**

## Every way in which a share was dropped

| Where | Now |
|---|---|
| The relay freed what was pulled. | The server answers each portion with `Stored`, after its sync. |
| The server passed over a share: it lacked room, the life was held back, the checkpoint failed or was lost meanwhile, or a signer had new keys. | It says so, unless it holds that share or has cut it. The relay then keeps the file, lets others pass it, and offers it again. |
| Only four receipts were kept, mostly those of servers 0 to 3. | All seven are. |
| A file was dropped after an hour. Nobody rebuilds a site in an hour. | It is dropped after the retention. |
| One failed read dropped a whole file. | The file rests, and is tried again. |
| A server that had lost the epoch's key refused it. | [It stores it](bugs/no-expiry-after-four-lost-keys.md). |
| The limit, the last tenth of the disk, or a failing disk | These stay, and each has a metric. |
| Saves waited a second for a silent server's receipt, in a sixteenth of the memory. By arithmetic, 1,000 hosts at the guide's sizing can need more, and the rest was dropped uncounted. | They stop waiting once half of that memory is used. What a stalled disk still costs is counted. |
| The relay stops. | This stays, with a warning in its log. Named files would need a folder for each relay that outlasts the service, and would leave ciphertext behind. |
| Four of the seven signers get new keys. | The relay keeps the shares, but [nobody can prove them](bugs/four-new-keys-leave-a-backlog-unproven.md). |

## Can the six take a backlog by themselves?

Four receipts prove agreement only under keys that are in force, so a server first heard six peers. The six that are left have five each.

| Rule | Result |
|---|---|
| Four receipts, with five peers | Unsafe. Three servers miss one re-keying, the four that know of it are cut off, and the other three lie. One retired key then makes the fourth receipt. |
| Count only the receipts of peers that are heard | Useless: just three of the six have signed. |
| Wait for a seventh server | Safe, and what the code did. But the seventh may need new keys, and nothing can be rebuilt meanwhile. |
| **Seven receipts under keys that the server takes for current, with five peers** | Chosen. A forger needs seven such keys, of which four were retired while this server and two honest peers heard of none. |

The last rule adds no history in which a false share is stored. Attackers control the network, so whoever has seven of those keys can already pose as six peers, or as the four that repair believes.
A server never counts a key that it knows to be retired. It can obey no cut with five peers, so [it takes only what is too young to be cut](bugs/replay-takes-back-what-was-cut.md).

## Why nothing waits for a replay

| Option | Result |
|---|---|
| Exempt the streams that have too many holes, and pass the gate before the claim | Mends the two cases that were shown. A slow relay still holds up repair for ten minutes, and with the pause for a queue, for two thirds of the time. |
| Let neither allowance be earned back while the other is spent | Bounds that at a third, with one more rule. |
| **Remove the precedence** | Chosen. `precedence.go`, the let-downs, the second's wait after a start and the portion's count of what is left are gone. Both draw on the same grants and the same pacer, so saves still come first. |

**That costs the saves what a return without a backlog does.** The link's grant is shared evenly among nine peers and the relays, so repair does most of the work, and its makers fill the links of the seven.
These are single runs of `workloads/three-return.json` with 150 hosts, on the fake clock of `test/scale`. Three servers are away for 15 s. The p99 is 137 ms before their return.

| | The worst second's p99, ms | Seconds with over 250 | Seconds until none says that it is behind |
|---|---|---|---|
| With the precedence (7989df8b) | 138 | 0 | 10 |
| The same, with no replay at all | 452 | 6 | 11 |
| Without the precedence | 499 | 7 | 13 |
| **And a fetch that has waited for room looks again at what is lacking** | 508 | 7 | 11 |
| Without that second look; replays get first twice what they have sent in the last 250 ms, as far as it was new | 388 | 2 | 19 |
| With the second look, and the same | 424 | 6 | 14 |
| With the second look, and four times what they have sent in the last second | 260 | 1 | 20 |

The last second of each run is left out, since the hosts stop in it. The last row is [a patch](replays-come-first.patch). It waits for no relay, and junk ends its claim, so it keeps the invariant.
But it adds five constants, and doubled the time without a margin: the pulls ran ahead of the link, and the total grant fell to a thirtieth. It is where to begin, with a bound on what is pulled and has not come.
The second row shows that the slow saves are repair's own fault, which the precedence only hid for servers that have a backlog.

A relay also still sends what repair has brought meanwhile. It cannot go by the server's being level, since a server calls itself level without what only three peers have.

The three further receipts take a replayed share from 751 bytes to 765, in `BenchmarkReplay -replay-relays 4 -replay-beats 500`, whose parcels have 50. Smaller parcels pay more.

## Why absent servers' shares are not kept on other servers

It would close the loss for direct hosts and stopped relays too. One more share is enough. Spread over the three servers that are left outside the large site, it adds a third to their intake.
At the fleet's load that is 80 MB/s where about 30 are free, and just when all seven are needed for every save. Offers, records, receipts, repair and evidence would all change.
Demanding four receipts from outside each site would let three silent servers stop writes. Moving one server to a fourth site removes the loss, the stop of writes and the seizure together, so the guide and `init` recommend that.
`init` still signs for three sites, since a site is only a name that its operator types, and refusing would teach him to type another.

## Wrong guesses

- The runbook first allowed three of the site's servers new keys at once. An independent tester lost 400 entries by it: a signer elsewhere had been re-keyed during the absence, which is also just when the six
  cannot take the backlog alone. The rule counts signers, so the runbook now brings up one server, and waits.
- A file with leftovers first rested for as long as the whole queue took at 8 MiB a second, doubled up to four times. An independent tester made room on a server, and waited 114 s for 39 MiB, which at full size is hours.
  Now only a retry that fails puts off the next, by that one file's size, so the wait is about 40 s at most. `TestOnceAServerHasRoomAgainItsWholeBacklogFollowsSoon` shows that.
- We meant to keep the hour, since no cut reaches a relay's disk. The retention serves that purpose as well. It took a second change: a share that is days old must not be dated
  within the last hour, or it could fall outside a grant. The host's own signed time now bounds the date from below.
- We meant to leave out receipts that cover few records, since a liar can sign each record apart and make a backlog up to three or four times as large. But an honest server with a quick disk
  covers a twentieth of what one with a slow disk does. So all are kept, the cheapest come first, and the server checks only as many as it needs.
