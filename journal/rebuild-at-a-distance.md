# A rebuild at a distance

**Part.** Rebuilding.

**Subject.** How much a rebuild keeps in flight, and what JSON shows of a binary entry.

**Status.** Stands.

[The last tuning](filling-eight-cores.md) had no real link. With 30 ms on one, a single host came back at a fifth of its speed. **That is now twice as fast.
None of the missed targets is met by this.**

## How it was measured

One machine with 32 virtual cores ran the ten servers, three of them `mixed` liars, and the command. **Other work kept it at a load of 30 to 140, and no quiet machine was to be had.** So times
vary by a factor of two, and seconds of CPU say more. Its kernel has no netem. For *30 ms*, the command had a network namespace of its own, behind two TUN devices and a throw-away
program that held each packet for 15 ms. So TCP was real: BBR, with packets of up to 60,000 bytes. That link carried about 800 MB/s at best.
The fleet's data and one host's day were in memory, and so was the output. *Before* is the same tree without 6b969a5, 13cabe8 and 8204849.

## One host: too little was in flight

An average host's epoch is one fetch of 280 kB from each of four servers, and a server was asked for sixteen at a time. On eight cores, only 24 chunks were even planned.

| One day, 4.32M entries, raw; seconds | No delay | 30 ms |
|---|---|---|
| Before | 1.5 (1.3 to 3.6; 12 runs) | 7.6, 8.0, 8.1 |
| **64 fetches at a time, 128 chunks planned, 96 MiB ahead** | 1.5 (1.4 to 2.6; 9 runs) | 3.8, 4.0, 4.1, 4.7, 5.4 |
| The same with 128 MiB ahead (13cabe8) | 1.8 (1.5 to 2.2; 9 runs) | 3.3, 3.6, 3.8, 4.2, 4.5 |
| 32 at a time | 1.7 (1.4 to 1.9; 6 runs) | 4.7, 4.9 |
| 32 at a time, in chunks of 3.4 MiB | 2.3 | 4.8 |
| 16 at a time, in chunks of 5 MiB | 2.8 | 6.0 |
| Before, but the servers send with Cubic | | 4.3 |

128 MiB took about 80 MB more, and was slower without a delay, so it was taken back. Cubic was left alone: it fills the queues in which receipts wait, and we did not measure that.
The price of 64 is more connections, and up to 150 MB more for one host. The fleet's memory did not change, and the test with stolen hosts and liars peaked at 781 MiB.

Each fetch that is open has a connection, and a new connection took nine round trips for its first answer. So the first second goes on getting up to speed, and that is all that an hour's rebuild has.
A quick answer now widens the window by four, not by one. An hour at 30 ms then took 0.90 to 0.98 s, against 1.00 to 1.04 in the same runs, and 1.01 to 1.07 on a fuller machine.
Doubling the window for each quick answer was no faster, and four answers could then have put sixteen times the load on a slow link.

## One host: the processor

We looked for work that is not needed, and found none worth having.

- **SHA-256 is 42% of a day.** The root over all ten shares is half of that, and is what makes any four shares give one answer, even a thief's. That a batch decrypts cannot replace it, since he has the key.
- **Signatures are 25% of the 90 days,** whose epochs have only 150 entries. A checkpoint names the one before it, but cannot vouch for it: a thief who has the later key could then name a forgery (P4).
- Copies are 8%, in five places. The standard AES-GCM allocates for each batch, which is 4%.

A day took 14.4 to 17.8 s of CPU before and after. The 90 days (20M entries) took 13.8 and 15.2 s, with 107 and 109 s of CPU, and 15.3 and 20.4 s before. Cold hours of those took 240 to 610 ms in six runs,
and 270 to 870 before. In a profile of an hour, a quarter of the CPU is copying, which we take to be the first touch of fresh memory.

## JSON: only the text of a binary entry

**This was built (6b969a5), and taken out again.** An independent check showed that whoever controls one field of a line could make it count as binary, with five bytes. The host's own short fields, such as
a port or a user's name, then vanished from `message`, which is what `grep` sees. It helped only with random bytes, which real logs do not have. The figures below for "JSON of random bytes" are of that trial, and those marked "before" hold again.

`message` showed 300 random bytes as about 750, nearly all replacement characters and escapes, beside the exact bytes in `message_base64`.

- *Leave `message` empty.* One bad byte would then hide an intruder's line from `grep`. Not built.
- *Keep only stretches of ASCII, or only those of eight bytes.* Either should be quicker, and would lose Cyrillic text or `/bin/sh`. Not built.
- **Keep each stretch of text of four bytes or more,** if the entry is not UTF-8 and has four control characters that text does not use. So a log in Latin-1 is shown as before.

A line then had about 650 bytes, not 1,350. Formatting it is no quicker: 1.53 µs, against 1.56. All of the gain is in hashing and writing less. Our first version decoded every character, counted
the stray bytes, and took about twice as long. A table of all pairs of bytes took 1.57 µs: what is left is the processor's wrong guesses, a dozen for each entry.

## The fleet

`workloads/fleet.json` cut to 2,000 hosts, 7.0M entries, on eight cores that were not kept free of other work. These are all the runs of that data, in millions of entries a second.

| | No delay | 30 ms | CPU, s |
|---|---|---|---|
| Raw | 1.85, 1.30, 1.27, 0.97 | 1.07, 1.01, 0.94, 0.70; before, 1.13 | 26 to 31 |
| JSON of random bytes, before | 0.79, 0.79 | 0.81 | 53 to 55 |
| JSON of random bytes | 1.17, 0.95, 0.91, 0.73 | 0.95, 0.84, 0.65, 0.44 | 43 to 50 |
| JSON of text | 1.58, 1.39, 0.96 | 1.09, 1.08 | 30 to 33 |

Eight cores have 37 s of CPU for these entries at 1.5M a second. So text can fit, and random bytes as JSON cannot. At 30 ms, over a second of each run passed before the first shares came, and
one traced run then went on at about 1.4M a second. The whole fleet would pay that second once, but we have not run it. The wider window did nothing for the fleet, whose fetches share questions.

## Questions

It is still one for every 9 to 12 hosts. Questions of 32 MiB, not 8, gave 174 at the busiest server against about 210, and took 7.9 s against 6.6 and 6.9. Questions of 2 MiB gave 431, and of 1 MiB 662, at the same speed.
By arithmetic, one host in twenty has epochs too large to share a question, and those alone take twice the number that is allowed. They go alone so that a thief's epoch cannot hold up other hosts.
Fifty would need that bound to go, and answers that are read only as memory comes free. That was not built.

## The other checks

- **25 Mbit/s, with 30 ms and packets of 1,500 bytes.** 200,000 entries of one host came back intact in 32.5 s, and 63 hosts in 34 s. The link was full: it carried 100 and 105 MB.
  The host's shares are about 78 MB of that.
- **An audit** of the 129,600 epochs took 38 s of CPU in two runs, the servers' and the liars' included, and 32 and 34 s without liars. Extrapolated to the fleet's 5.2 billion epochs, that is **420 core-hours**.
  Two earlier runs on a fuller machine come to 650 and, with cold caches, **1,390**. Twenty audits of one day with full-sized epochs come to **760**, with a start and its handshakes in each.
  Three quarters of the command's time is the checkpoints' two signatures.
- **Writes while a rebuild runs.** With `workloads/steady.json`, each second's p99 was about 93 ms. Through ten seconds of `rebuild --all`, again and again, on eight cores and into memory, it was 94 to 103 ms.
  Only the first second was worse: **152** and 112 ms, in two runs. A rebuild that had all the servers' cores, and wrote to their disk, made it **224 to 295**. We did not find out which of the two did that.
