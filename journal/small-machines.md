# The fleet on 237 machines

**Part.** Saving.

**Subject.** The fleet on 237 machines: overload, faults at half the rate, an absence, and restarts.

**Status.** Record.

These runs are of 08ccc2a, at default settings, with 40,000 whole emitters and 40 relays in three sites 30 ms apart. The relays and 161 load machines had 4 cores, and the servers and 26 more
load machines had 8. All were virtual. Of 255, a short test of the processors chose the ten servers, and left out the 18 slowest. **Each row is one run.**

## These links did not carry 2M entries a second

Plain TCP carried 168 to 256 MB/s into each 8-core machine of this cluster, and 195 into the median one. That test loaded all of them at once, from 50 senders each. The fleet needs about 250.
An [earlier cluster](full-link.md) of half as many machines had carried 330 and more, and we do not know why this one did not. *Our mistake:* we tested the processors before the runs, and the links only after them.

| `fleet.json` | p50, ms | p99 | Quiet hosts' p99 | Refused | Rebuilt past three liars |
|---|---|---|---|---|---|
| The loads were started half a minute late, by our mistake | 36,700 | 120 s | 54 s | 1.25M | All 138.7M that were saved. Five hosts were `incomplete`, since fewer than seven servers testified. |
| Started in time | 1,180 | **69 s** | 2.3 s | **1.19M** | All 138.8M, with no violation. |

In the second run, six of the ten servers were at their links' limit from the first second. So it is a test of [overload](overload.md), and **the fleet did not collapse.** Batches grew until there were a third as many as usual,
the median stayed between 0.8 and 2 s throughout, and the servers stored about 1.9M entries a second.

**But the few loudest hosts got next to nothing,** and four of them refused entries. A relay served its quiet streams first, and those filled every write. Loud streams now get a quarter of a link that quiet ones
would fill. A unit test shows the starvation and its end. We infer that it was the cause, and have not run the fleet again.

## At half the rate

With 1M entries a second a server took in 155 MB/s, which is four fifths of what its link carried. The whole fleet would take three quarters of the earlier cluster's.
There were 277,000 batches a second, which is four fifths of the number at 2M.

| Seconds | | p99 to saved, ms | Wanted, at 2M |
|---|---|---|---|
| 0 to 14 | No fault, with the first two seconds | **389** | 160 |
| 2 to 14 | No fault | 154 | 160 |
| 14 to 20 | A relay is killed. The worst wait was 348. | 156 | 250; 600 |
| 22 to 28 | A relay is hostile. The worst wait was 311. | 156 | 250; 600 |
| 32 to 42 | One server is killed, one lies and one is paused. | **414** | 250 |
| 42 to 58 | They have returned. | **475** | 250 |
| 61 to 71 | They are out again, and the load is half as much again. | **922** | 250 |

Nothing was refused, and all 77M entries were rebuilt past three liars with no violation. In a second run, flushed entries had a p99 of **147 ms**, and in this one 537, faults included. They should have 70.

- The load goes from nothing to its full rate at once, and the first second had a p99 of 500 ms in each run. We have not looked for the cause.
- With three servers out, eight of the ten seconds had 143 to 172 ms. The other two had 545 and 324.
- In those two, and for eight seconds after the return, a healthy server took in a fifth more bytes for the same entries, which filled its link. We infer that those were hedges. So on a link this full,
  **a hiccup still feeds itself for a while.** It now ends by itself.
- The burst needs more than these links carry. The largest one that holds is still not known.

## A server that was away for 30 s

This was at 1M entries a second too, and only the receipts were checked. The p99 was 160 ms during the absence and 175 after it, which is within the quarter that is allowed.

**The server hardly caught up.** It took in live shares after about 12 s. It was then 32.6M entries behind, and 30.5M when the load ended 33 s later. Without load, repair brought 200,000 to 400,000 a second.

Its link was the limit, and we wasted what was left of it. The server refused 30,000 to 170,000 shares a second that had already crossed the link, and stored about 20,000 beyond the live ones.
At first most were put off, in seconds with slow commits. Later most lacked their checkpoint. A server unloads a closed epoch after ten seconds, and a resending can wait at its relay for twenty. The relay still took the
checkpoint for bound, so all 48 shares went in vain. It now sends the checkpoint again after a pause. We found that by reading, and **have not measured it on a fleet.** Even with no waste, 45 MB/s to spare would need 100 s.

## Everything restarts

This run had 1M entries a second, on the same servers, one of which was still behind.

| Killed for one second | The worst wait | The p99 is under 250 ms again |
|---|---|---|
| All ten servers | 21 s | 24 s after their start |
| All 40 relays | 5.6 s | 7 s after |

Nothing was refused, and all 85M entries were rebuilt past three liars, with every host intact. The lab's checker reported 23,602 false alarms all the same. Those that it printed are the hosts' true
stops between this run and the one before, of which its record knew nothing.

## The two changes, on 17 machines

The small cluster of [overload.md](overload.md#on-real-machines) ran 08ccc2a and ada0d15 once each. Only the receipts were checked. **Neither change showed a clear gain there.**

| | Before | After |
|---|---|---|
| Three servers out, a fourth at 68 Mbit/s, and louder hosts: p99; quiet hosts' p99 | 36 s; 21 s | 28 s; 27 s |
| A server behind 120 Mbit/s that was away for 30 s: shares a second that lacked their checkpoint, at worst | 2,010 | 0.5 |
| The entries that it was behind on its return, and 75 s later | 2.7M, 5.0M | 2.6M, 4.6M |

The first row is an overload from which this cluster does not recover. The last is worse than standing still. About 17 s after the return, repair began and the server's link was full, and it then missed more live shares than it
gained old ones. We infer that nine peers' connections took the link from three relays'. With 40 relays that did not happen.
