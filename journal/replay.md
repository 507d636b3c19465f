# Relays replay what a server has missed

**Part.** Keeping.

**Subject.** Why a returning server is filled by the relays and not by its peers, what proves a replayed share, and what that cannot do.

## The problem, and how we knew

At the fleet's load, three returning servers did not catch up at all while it lasted. For each entry and each of the three, the healthy seven spend 5 µs on repair,
and every save waits for those seven. To catch up within half the absence would take six to nine cores of each. No pacer can find that.
A spike in which relays sent what a server had missed cost the relay 0.2 µs an entry, the returning server 1.3, and the peers nothing. It had no proof, ledger, pacer or live load.

## The invariant

**A server stores only its true share of a record that was agreed.** That is repair's invariant, and [R47](../docs/protocol/catching-up.md#r47-a-replayed-share-counts-by-four-receipts-for-its-name) keeps it
with four signatures in place of four connections. The exhaustive model finds rivals stored without any one of its three parts: four signers, a name that the server computes, and current keys.

## The options

| Question | Chosen | The others |
|---|---|---|
| What shows agreement? | Four receipts | Seven would add three quarters to the proof, and repair takes four keys' word anyway. Peers could list their parcels' roots, but they keep no parcels, and it is their work that we want to spare. A later batch that the server holds proves nothing of the earlier ones: a thief can chain to a rival that was never agreed. |
| What is kept? | Any saved batch, with any four of its receipts | Whole parcels with their ParcelAcks were the first design. But a parcel's items are saved by different commits, a slow server misses only some, and a batch may go alone. One proof for scattered leaves serves all of those. |
| When is a batch missed? | Its server has not signed a second after the save, or is not connected | A cursor in one queue of parcels needs [a design that lost](packing-parcels.md). Telling apart skips, refusals and lost connections takes four hooks where this takes two. |
| One file for all, or one for each server? | Each server's shares, as they will be sent | The ciphertext once is as large for three servers, three times as large for one, and must be coded again while the relay is busy. |
| Does it outlast the relay? | No: the files have no names | Otherwise there is a format to keep, files to clean up, and ciphertext left on a disk. |
| Who dials? | The relay | A relay's port need not be open to the servers. |
| How is the link shared? | The server asks for each 2 ms of its grant | TCP's own window would let forty relays fill their sockets at once, which is a fifth of a second of 10 Gbit/s. |
| What date does a share get? | Its latest receipt's, within the last hour | We first took the time of the replay. An independent tester saw that a host which had died meanwhile would then seem alive to `watch`. |

## Servers that have lied are not served

A relay has a liar's receipt, and so keeps nothing for it. To serve one, every relay would have to write all that it carries, at all times: 22 MB/s, or 1.9 TB a day.
And it would be of no use. A server that was taken over gets new keys and an empty disk (R36), so it lacks ninety days, and cannot open what was wrapped to its old keys.
Only the lab's liars turn honest with the disk that they had. They are repaired by stream, as before.
