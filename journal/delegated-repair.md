# Peers make the shares of a server that is behind

**Part.** Keeping.

**Subject.** Why a peer decodes for a server that is repaired, and what else held repair back.

**Status.** Stands.

## The problem

A server that stalls for ten minutes is 1.2 billion entries behind. Repair fetched four shares for each that it kept, so a link of 10 Gbit/s could only just keep pace with the fleet.
Agreement had already removed the check of each batch's signature from marked epochs, in repair and in resending, so nothing was left to gain there.

## The design

Four peers give a digest of a piece, and one of them makes the asker's shares with their paths (R44). It runs before the ordinary fetch of each epoch, and concludes nothing.
So the arguments for "ready" and for junk did not change.

- **The digest comes first.** It has the size too, so the room is exact, and a wrong piece is certainly the maker's fault.
- **It covers the signatures.** An outline's last fingerprint does not, and a maker could have spoiled them.
- **Rejected: decoding without the root, and checking by a fifth or sixth share.** Two or three liars pass such a check with a wrong share. Seven shares would be sound, but three silent liars leave only six peers.
- **Not built: asking for a period of many hosts, newest first.** The sweep must go oldest first because of thieves, so that would be a second sweep.

## What each change gains

The data is 1.35 million text entries of 300 B from 150 hosts, with 4.7 entries a batch, in memory. One server is emptied and refilled over loopback. The machine was crowded, so trust the ratios.
The taker's time includes its start, which a profile puts at about 0.6 µs an entry here.

| | Runs | Taker, µs an entry | All nine peers, µs | Bytes into the taker for each restored |
|---|---|---|---|---|
| Four shares | 4 | 4.1 to 5.0 | 2.6 to 4.2 | 4.06 |
| Made by peers | 4 | 2.3 to 2.8 | 6.3 to 9.5 | 1.22 |
| The same, with the limit on gathering below | 3 | 2.4 to 3.0 | 6.4 to 7.8 | 1.22 |

So the cluster as a whole spends about a third more, and each peer under a third of what the taker does. We had wanted 1.7 µs at the taker, and 4 at the peers.
The digests are a quarter of the peers' time, since each of the four reads the whole run for its headers. On spinning disks that can double the reads, which we have not measured.
An extent for the headers alone would cure both. The taker still writes a log and rewrites it, where it could write segments.

The next rows are one run each of the same refill, with 30 ms added to each sync of the log, and one host writing 50 entries a second.

| | Seconds |
|---|---|
| Before | 88.4 |
| A commit is slow only against its disk's usual time. | 10.6 |
| And shares are made by peers. | 10.3 |
| And repair may add 8 MiB to a commit, and not 2. | 4.6 |
| With quick syncs and 2 MiB, whoever decodes | 2.5 to 2.6 |

The usual time is the best second's mean, and is forgotten over a quarter of an hour. A running mean would take repair's own delay for usual.

## Makers must not fill their links

The first version had a maker ask for whole pieces, up to twelve at once. We had expected the pacer to protect live writes, but it counts processor time, and never goes below a floor.
A server that is behind can fill its link at no cost, since seven others save without it. Makers are those seven.

These are single runs of the scale model with 100 hosts and links of 1,100 MB/s at fleet size. One server is emptied after 50 s. The p99 is about 200 ms without a fault.

| | Level after, s | p99 meanwhile, ms |
|---|---|---|
| Four shares, two runs | 57 and 69, with no load after 49 | 242 |
| Whole pieces at once | 28 | **791** |
| A maker asks for what its link has brought in 12 ms. | 25 | 219 |

With three servers emptied at once, on a machine so starved that the p99 was 300 to 800 ms without a fault, it gained little: they were level after 63 s against 71, with a p99 of 1,065 ms against 963.
For half of that time no link was full, so makers that never see a quick answer stay too timid. That run should be repeated on a quiet machine.

We also thought of using only two makers, whom a quorum can spare, but it cannot while three servers are out. A limit in proportion to the live load would make a small cluster with wide links crawl.
A limit that falls whenever answers are slow would take a busy processor for a narrow link. Small requests are dear for the peers, which read the whole run for each, so a maker that cannot get beyond the least limit declines.

The taker at first told the maker which peers hold the piece. An attack showed that three liars can name each other, hang, and so sit on every maker's limit: an honest taker then received 6.49 bytes for each.
Now the maker chooses alone, and the same attack gives 1.13.

## A lost disk

The surviving indexes name the lost epochs, and a pass goes to those first. Those pages count as no try, since a thief's junk among them could otherwise excuse an older hole that was never tried.

A statement counts unless something awaited touches its window, or would move its start or the life's ends. We first claimed that it is then the very statement from before the loss. An independent check of 4,345 windows found 216
that lay between a held and a lost piece of one epoch, and were no longer touched. No entry is there. The test walks all of a stream's rows, about 90 ms at 90 days, where the chapters' keys could settle most.

## Not measured

This and the limit on gathering are as they were then. [The spare link](spare-link.md) has what came after.

We have not run a stall of ten minutes, one real server at four million entries a second, or any real link or disk. Outlines still have no sizes, so a hole of few and large entries is not delegated,
and the guesses and the four limiters of the ordinary fetch remain.

## R44 in detail

[The protocol](../docs/protocol/catching-up.md) has the rules and their reasons. These are the details that it leaves out.

**R44. A peer may make the shares.** A hole of over 4 KiB in a marked epoch is fetched in **pieces**: runs of batches with up to 512 KiB of one server's shares. The pieces are dealt among the peers, many hosts' in one question.

A lying maker can only waste time, and is then passed over for 30 s. What is not made is fetched by R15, and only that can find it to be junk.
