# The test of the scale model's steady load judged one second's chance

Fixed, by replacing the test's check. The product takes as many bytes as it did.

**Kind.** The tests can miss a bug, or fail by chance.

**Effect.** `TestTheDoublingFitsTheLinksOfSevenServers` allowed the fullest link 310 MB/s in the third second. It failed with 311 at 19105ada, and again at bafda6fe, after changes that add nothing to the link.

**Found by** whole runs of the tests.

**Cause.** The entries are the same in every run, but the hosts start at random times, which decide in which second a batch is sent. The test [goes the same way every time](../rates-that-repeat.md), and a change to the product draws those times anew.
These are nine draws at 9cdab7b3, in MB/s. Seed 1 is the test's own. The others were played for five seconds and not seven.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | Mean | Deviation |
|---|---|---|---|---|---|---|---|---|---|---|---|
| First second | 299 | 295 | 297 | 297 | 295 | 299 | 302 | 299 | 296 | | |
| Second | 305 | 303 | 310 | 304 | 305 | 303 | 303 | 304 | 301 | | |
| Third | **311** | 308 | 303 | 302 | 307 | 306 | 304 | 302 | 306 | 305.4 | 3.0 |
| All three | 305.0 | 302.0 | 303.3 | 301.0 | 302.3 | 302.7 | 303.0 | 301.7 | 301.0 | 302.4 | 1.3 |

*Wrong guess:* that the servers' lists made the third second larger. It has 283 MB/s of shares, 9 of echoes and 3.5 of checkpoints on the average link, and no list.

| Option | |
|---|---|
| Send fewer bytes | We looked, and found nothing short of a new wire format. The model has 300 hosts, so it counts each packet's fixed cost 133 times. |
| Another seed, or taking back the change that drew this one | Either is a rerun until it passes. |
| **Judge all three seconds, with a lower limit** | Chosen. The workload, the timing and the seed are unchanged. |

The limit of 306 is 3.6 MB/s above the mean, where the old one was 4.6 above its own. So a smaller growth now fails half the draws, and chance fails fewer: it is nearly three deviations away, and was one and a half.

**A review checked that** by planting bytes. It agreed that the old check judged the draw: seed 1 *passed* it with two more bytes for each share.

| Planted | Draws that fail the old check | And the new one |
|---|---|---|
| Nothing | 1 of 6 | 0 of 6 |
| 2 bytes a share | 1 of 4 | 0 of 4 |
| 6 bytes | 0 of 5 | 1 of 5 |
| 16 bytes | 4 of 5 | 5 of 5 |
| An echo for each batch | 1 of 1 | 1 of 1 |

It also found the new check weaker for a growth that comes only once three servers are dead, since the first second has all ten. So the two later seconds have a limit of their own, 308.5, which is 4.0 above their mean.
Seed 1 has 307.8, which was known when that was chosen. A growth in the third second alone is judged more loosely than before, at 8 MB/s for 4.4.
