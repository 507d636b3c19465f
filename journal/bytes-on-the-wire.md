# The bytes on the wire

**Part.** Saving.

**Subject.** Every byte that a server takes in for a share, and that a host gets back, and why none was removed.

**Status.** Stands.

## The problem

[Under the whole fleet](where-the-time-goes.md) a server took in 273 MB/s, of which 150 are its quarter of the entries. With three servers out, the weakest link of the other seven sets the pace.
So we looked for bytes that a server can derive or does not need. **There are about 1% of those.** The rest is what a host signs, and the proof that the share belongs to it.

## What a server takes in

These are the frames into one server in a run of 10,000 hosts on real machines, at 0d4cc111: 500,000 entries and 103,000 batches a second.

| | MB/s | % |
|---|---|---|
| Shares, in parcels and alone | 71.9 | 97.3 |
| Echoes of the nine peers | 1.04 | 1.4 |
| Checkpoints | 0.89 | 1.2 |
| Questions and pings | 0.04 | 0.1 |

`test/onerelay` has 636 bytes for a share of 4.8 entries. The total and the data's 427 bytes are measured, and their parts are arithmetic.

| | Bytes | Why it stays |
|---|---|---|
| A quarter of the entries | 360 | |
| A quarter of their tags, lengths and times | 25 | It is in the ciphertext, under the host's signature. |
| A quarter of the nonce, GCM's tag, the key's commitment, notes and padding | 42 | Likewise |
| The path to the root, 3.4 hashes | 109 | See below. |
| The signature | 64 | It is stored, and is part of the name that servers agree on. |
| The ticket | 16 | See below. |
| The stamp | 8 | It is in the signed header, and only the host can make it. |
| The slot, count, size, `unsaved` and two times | 11 | |
| The frames of parcels, and TLS | 2 | |

The checkpoint's hash, the index, the first sequence number, `prev`, the root, the fingerprint and the parcel's root are derived already.

## The options

| Option | It would save | Why not |
|---|---|---|
| Send the root in place of the path, and have the ticket cover the share's own hash | 77 bytes, 12% | **It loses saved entries.** A thief with a copy of a host's memory can make tickets. If he also carries its batches, he could give each server junk under the host's true header and signature. The host would get seven receipts for its own name. The path is what ties a share to the signature. |
| Send the root in place of the path, with today's ticket | The same | Then any relay could do that. |
| One ticket for a parcel: the XOR of its items' | 15 bytes, 2.4% | A relay cannot check tickets, so one stolen host would spoil every parcel that it is in. |
| Name a checkpoint by its hash if the server has it. Each comes about 2.4 times, since spares bind it too. | 0.7% | It takes a further round trip whenever the guess is wrong. |
| Milliseconds for the two times, or a code for the small fields | 0.5% | The times are signed in microseconds. |
| Send each batch to only eight or nine servers | Nothing for the seven that are needed | |

**Two things do change the bytes, and neither is a format.** About 260 bytes go by the batch, so a linger of 128 ms in place of 64 saves a sixth. And a hedge is a whole second copy: those were 7 to 14% of the batches on real machines.

## What goes back to a host

A host gets 3,535 bytes for a batch: seven receipts, each a commit of 114 bytes and a path of about twelve hashes. That is a third of what a relay sends.

The seven paths mostly share their lowest six hashes, and the commits their digest of keys. A new message could so have about 2,100 bytes. We did not build it, because **a relay's network costs by the packet.**
On the virtual machines, the tunnel took 0.67 cores for a server's 280 MB/s in about 14,000 packets a second, and 0.52 for a load machine's 52 MB/s in about 25,000. That fits 18 µs a packet and 1.5 ns a byte,
so the message would save 2 µs a batch. It would also be a second format that relays keep for older hosts. With packets of 1,500 bytes it would save one in three, and may be worth another look.

A batch takes 3.8 packets in all. Two have data, and most of the rest are TCP's acknowledgments, which Linux delays by 40 ms at most, while a save takes 70.

*A wrong guess.* The way between a host and its relay had a p99 of 209 to 233 ms, which looked like TCP's least timeout after the loss of a lone packet. We were about to lower that.
But of 5,625 segments that a load machine sent again, 5,545 had arrived the first time, and only 22 followed a timeout. The machines were starved, and nothing was lost.
