# What a hiccup costs, and who gets its backlog

**Part.** Saving.

**Subject.** Whether the relays' bound on what is begun drew out a slow disk, and why a few relays and the loudest hosts wait longest.

**Status.** Stands.

## The problem

[On real machines](where-the-time-goes.md) a disk that stalled for one to three seconds turned into a p99 of 24 to 47 s. We suspected [the bound on what a relay has begun](finishing-what-is-begun.md), which only a model had run.

That bound was 64 offers and 0.8 s of the saves. So it shrinks for as long as a save takes longer than that, and settles at 64 offers for each excess of that time.
A relay of the fleet saves 5,000 a second, so 13 ms of excess hold it to that, and 26 ms to half. In one real run with a shortfall of 7%, two relays fell to 4,700 and 6,700 saves a second with 30,000 offers open, while the others had 10,000.

## How we played it

The scale model ran as real processes, with 300 hosts, two relays, three liars and links with a quarter to spare. A patch that is not kept made one needed server's syncs wait, and traced each relay and host twice a second.
Each figure is one run on a busy machine: the p99 of the whole run, in ms.

| | As it was | With no bound | Bound only while servers sign that they are overloaded, and the next column | **Room for one offer of each host** |
|---|---|---|---|---|
| Syncs take 400 ms for 8 s | 3,129 | | 2,048 | **2,064** |
| One link carries about 60% for 10 s | 4,424 | 3,949 | | |
| One server is paused for 4 s | 5,964 | 4,358 | | |

A disk that stalled for 2 s cost a worst second of 2,506 ms even as it was, with the link full until the backlog had gone.

**So the bound did harm, but it was not the collapse.** That showed only once we had also scaled down the server's own limit on votes that wait for the disk. The server then stopped reading, and links carried 15 to 60%.
The worst second had a p99 of 13.8, 18.0 and 13.4 s as it was, 13.0 with no bound, 16.9 with the room for each host, and 7.8 at 0d4cc111. The server's limit has been mended since.

## The choice

A relay now has room for as many offers as it has hosts, and at least 64, besides the 0.8 s. In the fleet that is 2,000, or a second of batches at the longest linger. Small clusters, which need the bound, keep it as it was.

- **No bound** lets six quick servers run seconds ahead of the seventh beside liars, until their echoes expire. Starved servers also need it.
- **A bound only while servers sign that they are overloaded** passed both tests of an overload, and gained nothing over the room alone. Beside liars they never sign that, so it has the first fault too.

`TestARelayOfManyHostsKeepsPaceAlthoughEverySaveIsLate` has saves of 1.5 s. Its relay was 18 s behind after 20, and now keeps pace.

## Why the loudest hosts wait longest

We expected their windows, or their line in the relay. The traces show three other causes. **None is mended.**

1. **A backlog counts twice at each new epoch.** An entry is reported only once its checkpoint's receipts are saved (R11), and those join the end of the backlog. A quiet host meets that once a minute.
   The fleet's loudest fills an epoch in 1.5 s, and so always does. In one run its oldest batch waited 5.8 s, its entries 9.5, and the median entry 3.1.
   The cure is to send a checkpoint ahead of the backlog. That [changes when the note of R52 is sealed](calls-in-an-overload.md#what-is-left), and helps only once a backlog is over a second long.
2. **A full link is shared by connection, and not by need.** Light relays get all that they ask for, and the heaviest takes the whole shortfall. That is the one with the loudest host.
   Of five relays here, the heaviest had saves of 1.4 s and the lightest of 0.3. In a real run's worst seconds, the heaviest relays had two to three times as many offers open as the lightest.
3. **A loud host changes over in vain.** At its spare it is quiet, so a copy passes there. After the change it is loud again, and all that it had open has gone twice. One did so four times in ten seconds, with 6 to 9 MB each.
   The pauses between changes double, so this limits itself.

A later run on real machines had disks that stalled for 2 to 6 s, and a p99 of 20 s. In its worst second the median entry waited 12.5 s, and the p99 was 30.
The slowest 1% waited 14 s to be sent, and 6 s after their receipts, which fits the first cause. Their hosts gained on their backlogs by only about a fifth of their rate.
By arithmetic that is what the loudest host gets from the third of a relay's link that loud hosts are owed. We did not trace it. To give them more would also give more to a flood (R17).

*A wrong guess.* A horizon of 140 ms in place of 300 was to hold the light relays back too, and so share the shortfall. With five relays and one link too narrow for 6 s, two alternating pairs had a worst median of 737 and 659 ms against 958 and 958.
But their p99 was 1,573 and 2,146 against 1,720 and 1,729, and the heaviest relay had the backlog as before. A server that is not needed would also be skipped after a shorter hiccup. We kept 300.
