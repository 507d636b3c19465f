# A thief's receipts file made his rival valid

Fixed.

**How it showed.** A host saves a batch after its memory was copied. The thief gets a rival of it onto one honest server that has missed it, and three liars serve that too. He then saves a batch or an epoch that
follows the rival, and leaves those receipts on the host. Without a file the rebuild reported a fork. With his, it returned his entries as valid, and exported the host's apart as `inserted`. It took no new disk.
With [a stale receipt](bug-stale-receipt-overrules.md) he could even have the file name his rival itself, or a batch that no server shows, whose numbers then made the host's next epoch an insertion.

**Found by** a tester who attacked the rules for the receipts file.

**Cause.** The file stood for all that it descends from, because an honest host saves in order. A thief need not, and the file is taken from the very host that he had.
No rule could tell his file from the host's, since only the host ever saw a batch's seven receipts together.

**Fix.** The invariant is that no rival is valid at the number of an entry that the host has reported as saved, whatever file a rebuild is given, and that the entry is valid unless a rival has seven receipts too.

A save now takes two rounds (R11). The host seals a batch's seven receipts in a later batch, and reports the entries only once that one is saved. Four honest servers then hold the proof, and a rebuild
reads on until it has it. A rival without receipts loses to it. One that has them, by a stale receipt or in a file, is a fork, since receipts never beat receipts (R21). If the proof may be in
something that cannot be read for now, no sound batch loses for want of it. A file speaks only for the batch that it names, so heirs, and the walk back from the file, are gone. Servers, repair and relays did not change.

A batch without entries has no receipts sealed, or the rounds would never end. So a thief could aim a rival with entries at such a batch, and take the numbers of the host's next one.
An empty batch therefore counts as confirmed if it leads to confirmed entries.

**Cost.** It is high, and [breaks the promise on storage](bug-receipts-double-the-storage.md). These are single runs against d237626, with the whole cluster on six cores of a busy machine, and no delay between the sites.
So the times are rough. `steady.json` was scaled to 100 hosts at 50 entries a second each, for 25 s, and `many-hosts.json` to 7,500 hosts at one a second, which fills those cores.

| | steady, before | after | many hosts, before | after |
|---|---|---|---|---|
| Time to saved, p50 and p99 (ms) | 56, 97 | 79, 201 | 98, 1,262 | 1,286, 4,325 |
| Stored bytes a byte | 3.72 | 7.72 | 13.7 | 33.9 |
| Bytes on the ten disks for an entry of 300 | 1,117 | 2,314 | 4,118 | 10,164 |
| Batches | 24,380 | 48,347 | 197,536 | 297,849 |
| Processor seconds: servers, emitter | 23, 13 | 30, 20 | 93, 54 | 131, 69 |
| Catching up after 6 s away (s) | | | 8.9 | 22.0 |

- Each save takes one more round trip and one more sync on the host and on the servers. The brief's 30 ms between sites come on top of these times once more.
- A host's allowance pays for the carriers. On a full disk each batch keeps 6 kB for its receipts, so fewer small batches fit.
- After an outage that a run has lived through, nothing of its backlog is reported before all of that is saved, since the carriers come behind it. The last batch of an epoch waits for the next checkpoint.
  [An earlier run's backlog is reported as it is saved](bug-carriers-wait-behind-a-backlog.md).
- An average host takes more of a server's link: see below.
- A stop waits for its last batches' receipts until the emitter gives up, and not only for five seconds. An emitter that is killed in that time leaves an open end, where it left a clean stop.
- Where a thief's checkpoint has seven receipts by a stale one, the host's own file no longer settles that fork. His could look just the same. Nor does it [end the wait for a rival checkpoint](bug-awaited-checkpoint-beats-the-file.md).
- A batch that was saved, and not yet reported, now loses to a saved checkpoint that takes its numbers. That was a fork.
- A rebuild that meets rival batches reads the rest of the life, whatever its window.
- What an older emitter has saved has no sealed receipts, and nothing marks it as older. A thief's checkpoint with a stale receipt now overrules such a batch, and is valid in its place. That was a fork.
- An older emitter's spool has no room kept for receipts. With a backlog on a full disk it cannot free itself until somebody makes room.
- The buffer does not count the room for receipts. In an outage a spool of small batches takes up to six times `--buffer` on the disk.
- An older rebuild cannot read the closing batch, and calls a stopped host `open`. An older emitter calls a spool with a carrier in it damaged.
- There is a new kind of note and a new kind of record in the spool. Evidence has two more fields, so older bundles no longer verify.

**The link.** `TestAFleetRecoversFromASlowSeventhServerWhileItsLoadGoesOn` gives its link 1.3 times what its hosts take. These are the bytes that this link carried, for each host and each second of its
entries, in one run of each kind. "Behind" is from the start of the fault until the fleet has recovered.

| | before, direct | before, by relays | after, direct | after, by relays |
|---|---|---|---|---|
| No fault, for 15 s | 5,570 | 5,560 | 9,330 | 9,400 |
| Behind | 5,440 | 5,790 | 7,760 | 8,330 |
| Recovered after (s) | 20 | 27 | 20 | 32 |

The test had assumed 5,700, where the mean behind is 5,610. It now assumes the new mean, 8,040. The "after" runs had 8,050. The old link, of 7,410, cannot be met by sending less. A host that is behind already
puts its receipts in ordinary batches. A set takes about 1,550 bytes, of which 1,150 are signatures and paths. With those alone a host would take about 7,400, which leaves nothing to work off a backlog.

**Tried first, or considered.**

| | why not |
|---|---|
| A file that settles nothing. This was built. | A thief could keep from being valid all that the host saves beside his rivals, which `TestACopysLargeRivalsDoNotSpoilWhatTheHostHasSaved` forbids. |
| Servers refuse a batch that does not follow the one which they hold. | The thief gives them none at the position before it. To wait for that would stop every server that has missed a batch. |
| Believe only the batch that the file names, and keep one round. | A stale receipt lets him name his rival. |
| Seven servers attest, now and then, that they hold the whole chain and no rival. | A rival opens only if four servers serve it, so one of the seven would have to be the thief's liar. He would refuse. Only the receipts of the save itself cannot be withheld. |

**Tests.** `TestAThiefsReceiptsFileDoesNotMakeHisRivalValid`, `TestAThiefsLaterReceiptsFileDoesNotMakeHisRivalValid`, `TestAThiefsReceiptsFileDoesNotMakeASavedEpochAnInsertion`, those of `rebuild/confirmed_test.go`,
and `TestAnEntryIsNotSavedBeforeItsBatchsReceiptsAre`. `TestNoCopyDisplacesWhatItsHostHasSaved` now demands over random histories that no answer is wrong with a thief's file either.
`TestALaterReceiptsFileSettlesWhatACopyHasSigned` had demanded that the file choose between saved checkpoints, which is the wrong answer when the file is the thief's. It now demands the fork.
