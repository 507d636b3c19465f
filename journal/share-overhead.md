# A share's overhead

**Part.** The protocol.

**Subject.** What a share costs, and what could be left out.

**Status.** Stands.

Stored bytes must stay under 4.0 for each byte logged, and we aim at 3.0. The code alone takes 2.5. Can a closed epoch
do with less than a signature and a Merkle path for each share, with every rule kept?

**Paths can go, and are [already gone](epoch-secret.md). Signatures stay.** Thinning them saves 5 to 11%, but each way
that we built gives up a rule, and none reaches 3.0. The experiment is 3dc4dc7, and the next commit removes it.

## What a share costs

We played 20 s of `steady.json` (1,001,111 entries, 300.6 MB) at each linger, and read back all that server 0 held.

    swlab run workloads/steady.json --duration 20s --linger 80ms --keep
    go run ./internal/lab/overhead CLUSTER/servers/0/data/store        # at 3dc4dc7

| bytes a share | 80 ms, the default | 160 ms |
|---|---|---|
| (batches; entries in each) | (189,431; 5.3) | (108,624; 9.2) |
| a quarter of the entries | 396.7 | 691.9 |
| a quarter of their tags | 21.1 | 36.9 |
| a quarter of their lengths and times, the nonce, GCM's tag, the notes and the padding | 43.8 | 53.7 |
| count, size, times, and the head of each run | 8.2 | 8.8 |
| root | 32 | 32 |
| signature | 64 | 64 |
| checkpoints, 2,191 B each | 15.5 | 27.4 |
| **in all** | **581.2** | **914.7** |

| bytes a share; stored bytes a byte | 80 ms | 160 ms |
|---|---|---|
| with paths, 115.2 B on average over the ten servers | 696.4; 4.39 | 1,029.9; 3.72 |
| **today** | 581.2; **3.66** | 914.7; **3.31** |
| *piece*: the run's last signature, and a 16 B 4-of-10 piece of each other | 533.6; 3.36 | 867.3; 3.13 |
| *nothing*: the run's last signature only | 517.7; 3.26 | 851.5; 3.08 |

These are the bytes of whole runs, without the store's indexes. The ten data folders really took 3.69 and 3.33. So short
a load has about four times the usual share of checkpoints; with full epochs each ratio would be about 0.07 lower (arithmetic).

## What it costs to thin

`BenchmarkThinRun` (at 3dc4dc7), a run of 600 shares, the median of three on a busy machine:

| µs | today | nothing | piece |
|---|---|---|---|
| write the run | 14 | 17 | 91 |
| read it | 135 | 139 | 143 |
| check the last signature first | | 56 | 56 |
| prove one header by itself | 56 | impossible | 64; 291 if three of seven pieces are random |

Liars who choose their pieces so that the signature is not thrown out at a glance can force 35 full checks, 2 ms (arithmetic).
CPU is no argument either way: one check an epoch is 0.04 cores at 40,000 hosts (arithmetic).

## Which rules hold

`TestWhatThinRunsStillProve` stores a closed epoch of ten batches in each way, and counts the headers that can still be
proven. It works on runs, with a walk back of its own, and not through real servers. *Checked* means that a server
thins a run only if its last signature is good.

| | today | nothing | nothing, checked | piece | piece, checked |
|---|---|---|---|---|---|
| R18: one honest holder | 10 | 10 | 10 | 10 | 10 |
| R18: the same, and the last header is badly signed | 9 | **0** | 9 | **0** | 9 |
| P4: four honest holders, and that header | 9 | **0** | 9 | 9 | 9 |
| R19: the first five without the later ones, four holders | 5 | **0** | **0** | 5 | 5 |
| R19: the same from one holder | 5 | **0** | **0** | **0** | **0** |

- **Thinning without the check is a hole.** Servers accept a header on its ticket (R10). A thief closes the open epoch
  with a badly signed header, and the honest servers then destroy the only proof of what came before the theft.
- **Nothing, checked** keeps R18 and breaks R19: a batch can be proven only with every header up to the end of its run.
  The evidence for one entry would need up to 8,191 of them, and one that is lost takes all before it along.
- **Piece, checked** comes closest. A batch needs four holders for its data anyway, so it can still be proven alone.
  But one server can no longer show a single signed header, which is what R9 has it do when it refuses a checkpoint.
  It would have to send the rest of the run.

## The decision

The format stays. *Piece, checked* would save 8% at the default linger and 5% at twice that, which is about where loaded
servers take it. For that, the store would have to verify signatures, and repair, refusals, evidence files and both
verifiers would each need a second way to prove a header, on the path where a mistake is a wrong answer. Doubling the
linger saves 10% and changes no rule; it took p99 from 101 to 175 ms in these two runs (busy machine).

If disks come to matter more, *piece, checked* is the one to build. Not tried: padding to 64 B instead of 256, which
would save about 24 B a share (arithmetic) and blur lengths less.
