# Boots

**Part.** Keeping.

**Subject.** What a server reads before it is ready again, and the making of a lost catalogue.

**Status.** Stands.

## The problem

After each boot a server read its whole store, on one goroutine, because the disk [might be an image with holes](bugs/image-on-the-same-device.md). At 1 GB/s that is about two weeks for a full server. A fleet that patches its kernels monthly would never have a margin.

## The options

No method can both read nothing and find one wrong byte in an image on the same device: only that byte tells the two histories apart.

| Option | A boot takes | It misses |
|---|---|---|
| Read all, each disk beside the others | over a day | nothing |
| Go by the time of change | nothing | every image |
| Go by that and the disk's serial number | nothing | any image on the same device, even one that is half zeros |
| The same, and read samples | a minute | a few holes in an image on the same device |

We chose the last. Holes come of rescuing a failing disk, and that image goes onto another device, which is still read whole. A restore that broke off leaves large holes, and each segment has a sample.
A thousand samples miss holes in 1% of a disk once in 20,000 times. What is left is like rot, which the scrub finds within 30 days. A disk with under 256 MiB is read whole, so the earlier tests of images pass unchanged.

## Figures

`BenchmarkBoot` has 85,000 segments on sixty folders. Each folder is made as slow as a spinning disk, at 12 ms a seek and 150 MB/s, and each first look at a file costs a seek. The segments have real indexes of eight streams, and objects of 2 MiB.
On eleven shared cores the store served after 21 s and vouched for all after 52 s, in one run. It had read 38 GB, and used 81 CPU seconds. A server's probation adds 27 s from the time when it serves.

## Making the catalogue again

The order of a stream's pieces matters to its holdings, so segments cannot simply be listed side by side. Collecting the pieces of 32 segments first would take over a gigabyte. So each segment is divided by its streams, which needs no memory,
and keeps the saving of progress as it was. Pebble may run more compactions meanwhile, and the listing waits if it falls behind.

`BenchmarkRemake` lists 60 segments of 40,000 streams. In three alternating runs on a quiet machine, a row took 10.1, 11.3 and 11.2 µs on one core, and 1.9, 1.8 and 2.1 on 32.
That is 5.7 times as fast, with twice the processor time, and only about twelve cores are busy. We have not looked for the serial part. By extrapolation a full server's 3.4 billion rows take two hours, and compaction at that size is unmeasured.
