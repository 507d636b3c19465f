# What a host accepts, remembers and admits to

**Part.** Saving.

**Subject.** Room on the disk, positions that confirm no guess, slowing the loudest input, and hostile servers.

**Status.** Stands.

Four decisions about the emitter's side of R4, R25, R26 and R27. All figures were taken on a machine with a load of 45 to
110 on 32 cores, so times are rough. Sizes and counts are not.

## Room on the disk

With a spool on a disk of 600 kB and four servers down, `emit` accepted 10,199 entries, said that they were in the spool, and
had lost 6,575. It had reserved room in `--buffer`, which is only a number, and learned of the full disk at the write.

| Option | |
|---|---|
| Ask `statfs` before accepting | Promises nothing: another program can take the room before the write. Reasoned. |
| Keep a ballast file, and shrink it when a write fails | The freed blocks go to whoever asks first, and a program that has just filled the disk is asking. Reasoned. |
| Write each entry before accepting it | A sync for each entry, or plaintext on the disk. Reasoned. |
| **Allocate the log ahead, and promise it out** | The blocks that are promised are the ones that are written. |

Room for stopping and for the next start is a file of its own, which is renamed into the log when it is needed. We first meant to
keep it at the end of the log. But each new file needs its room before the old one gives it up, and for an emitter of 2,500 hosts
that would have been 60 MB allocated and freed for every 16 MB written.

The price is that `Append` can wait for the disk, if a burst has used up what was set aside. Refusing then would have lost
entries on a disk that was not full.

## A position that confirms no guess

A followed file's position had a CRC of the last line, and its length. A PIN was recovered from it after the file was gone. A
journal's cursor had the same flaw unnoticed: its field `x` is a hash of the record.

No better checksum helps. **Whatever the emitter can check at a start, a thief can check with a guess in the file's place.** So the
question is which facts may be known, and not how to hide them.

| Option | |
|---|---|
| A keyed hash | The key is on the same disk, or in the same kernel. |
| A hash of 64 KiB, too much to guess | A thief who can predict the rest still tests the PIN. |
| Inode and exact offset | Two offsets give the exact length of a batch, which its padding is there to hide. |
| Seal the checksum into the stream, and let the rebuild compare | Sound, but the emitter could not act on it, and would still pass over lines. Not built. |
| **Inode, birth time, a count of lines, and the size to 1 KiB** | Headers show counts, and sizes to 256 bytes, already. |

That alone cannot tell `before` from `after` in a file that was emptied while the emitter was stopped. So a clean stop adds the
exact size: one length, of all that was read of the file. We found no way to notice the one without giving away the other.

`copytruncate` was the hard case, since the inode stays. It is now recognised by a rotated file that is younger than any there was
when the reading began, and that the live file no longer begins with. Both are on the disk, so nothing has to be remembered.

What is lost: a file that is emptied and refilled while the emitter is down passes for the old one if the same number of lines ends
at the same place. Lines of one fixed width do that. [inputs.md](../docs/inputs.md#followed-files) lists it.

## Notes that cannot be taken out

A source note is in a batch's ciphertext, and we took the chain to protect it. Writing the test showed that it did not. A batch
without entries uses no sequence number, so a thief could chain the next header past it, and a whole unsaved epoch could go the
same way. Both were intact. See [early-bugs.md](early-bugs.md).

## Slowing the loudest input

If only servers held a host to its allowance, the host would learn of it a round trip late, with up to 256 MiB accepted: four
minutes of the default allowance, for which every later entry would wait. So the host keeps the same account itself.

| Option | |
|---|---|
| A bucket for each input | An input that is alone gets only its share. Reasoned. |
| Refuse whichever input is loudest | Two floods take turns at not being the loudest. Reasoned. |
| **A reserve, of which an input must leave more the louder it is** | Floods get equal shares, and a quiet input is never refused, in `TestTheLoudestInputIsHeldBackFirst`. |

A backlog of seven seconds' allowance first took 13 s to drain under a flood, because new batches took half of what the servers
granted. New offers now queue behind older ones that were put off.

The rule asks for at most five seconds unsaved, and also that a host is never silenced. After a long outage the two conflict. The
host then takes half its rate until the backlog is down, so a quiet input is heard and the backlog shrinks.

We thought that this kept the five seconds. Under the race detector on a loaded machine it did not: servers that are merely slow
claim nothing, and the flood piled up at the allowed rate. A slowed host now looks at its backlog too, and past four seconds leaves each
input a trickle (`TestASlowedHostKeepsLittleUnsaved`).

## What three servers can get out of an emitter

A real `emit` took 64 MB of lines as fast as it could, and then 50 a second for 4 s (`TestThreeServersGetLittleOfAnEmitter`).

| The three | Peak, MB: before | after | Processor, s: before | after |
|---|---|---|---|---|
| never read | 57 | 54 | 1.9 | 1.4 |
| send cluster files of 4 MiB | 246 | 51-56 | 18.9 | 1.5 |
| repeat the true cluster file | 57 | 54 | 17.4 | 1.5 |
| send welcomes of 4 MiB | 78 | 51-56 | 2.2 | 1.5 |
| refuse every offer | 55-61 | 53-56 | 2.4-2.6 | 1.6-1.7 |
| answer with rivals that do not verify | 57 | 55 | 2.9 | 2.5 |

The machine was less busy for the second set, so only the large differences in time mean anything.

Against real servers, and with no attack, an emitter that ran flat out was over 64 MB by itself. One million lines, three runs each:

| | Peak, MB | Processor, s |
|---|---|---|
| before | 83-89 | 5.3-5.9 |
| a cache of 16 MiB, and `GOGC=50` | 67 | 6.1-7.1, when "before" took 6.0-6.7 |
| a cache of 10 MiB, and `GOGC=50` | 81-87 | 6.7-7.1: more is read back, and that is garbage too |
| **a cache of 16 MiB, and a soft limit of 42 MiB** | 55-59 | 6.8-7.2 |

So the bound costs about a fifth of the top speed of one emitter. `GOMEMLIMIT` lifts it.
