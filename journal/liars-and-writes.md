# Do liars slow writes more than being down would?

**Part.** Rebuilding.

**Subject.** Hostile against killed, like for like.

**Status.** Stands.

They did, and still do a little. One run of `slow-at-peak` had shown a p99 of 217 ms, against about 100 with three servers killed.

## Like for like

That workload cut to 19 s: 2,000 hosts, 100,000 entries/s, doubled from 8 to 13 s, the same three servers out from 4 to 15 s,
one seed. A quiet machine, with one disk for all ten. The p99 in ms: of the whole fault; of its worst second among the first
three, which include the swap; of its worst later second; and while the three catch up afterwards.

| | commit | whole | first three | later | catching up |
|---|---|---|---|---|---|
| no fault, worst second | 8d4bc8e | | 99, 95 | 110, 102 | |
| killed | 8d4bc8e | 98, 96 | 96, 97 | 103, 101 | 178, 117 |
| `ack-and-drop` | 8d4bc8e | 95, 96 | 99, 102 | 102, 115 | 422, 479 |
| `slow` | 8d4bc8e | 561, 823 | 684, 954 | 134, 183 | 121, 117 |
| `garbage` | 8d4bc8e | 512, 457 | 684, 581 | 192, 141 | 121, 105 |
| `mixed` | 8d4bc8e | 395, 309 | 466, 421 | 109, 108 | 134, 118 |
| `slow` | b0c9e37 | 143 | 129 | 212 | 101 |
| `garbage` | b0c9e37 | 225 | 244 | 268 | 114 |
| `mixed` | b0c9e37 | 121 | 138 | 128 | 100 |

There were two runs of each before, and one after; other changes lie between the commits too. `ack-and-drop` was not run again.

## Why

Not the swap: killing and restarting three honest servers gave 138 ms at worst. Not the emitters either. A liar that takes
no writes repairs as fast as it can, and with peers held to 4 MB/s the peak was gone. Each had a hundred fetches under way at
each honest server, and a fetch from a log takes one read for each batch. The disk did about 90,000 reads a second, threads
waited in `blk_mq_get_tag` for a place in its queue, and commits waited with them for up to 359 ms.

## Options

On a busy machine, one run each, the worst second with three `slow`:

| | |
|---|---|
| as it was | 745 ms |
| charge the pacer for each read of the disk | 626 ms. It was at its lowest rate already: a read is paid for when it is done, so a hundred are free |
| eight fetches at once for each peer | 238 ms |
| **four** | 114 ms |

We feared for repair. But three wiped servers caught up in 5.5 s with the limit and 6.2 s without, at a p99 of 116 and 383 ms.
That is one small run; at full size, on disks of their own, four may be too few.

What is left was not explained. The liars use the same machine's processors and its one disk, which real ones would not.
