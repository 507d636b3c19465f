# Exhibits

**Part.** Rebuilding.

**Subject.** Proving single lines without giving away their epochs' secrets.

**Status.** Stands.

## The problem

In a trial investigation, handing over 13 lines took 13 bundles, which disclosed 9,640 entries. A bundle has its epochs' secrets, and proves a window's edges by the epochs around it.

## Options

Only the last was built in the product.

| Option | Outcome |
|---|---|
| A hash for each entry in the header | It would disclose nothing extra. But it costs every write, and does nothing for what is stored already. |
| The checkpoint, the signed header, the ciphertext and the batch's key | A trial in Python worked, and the header key alone then forged one. Nobody can check the tags or the key without the epoch's secret. |
| The same, with the headers up to the next saved checkpoint | A thief signs that checkpoint too. |
| The batch's own receipts | Only a checkpoint's receipts are sealed into the stream. |
| **Seven servers' words, asked for when the exhibit is made** | Chosen. No stored byte changes, and the word is one that hosts already get. It needs agreement, so unmarked epochs are refused. |

The server chooses the word's nonce, and makes it zeros. If the asker chose it, a relay with a grant could get answers to a host's challenge by a path that makes none of that challenge's checks.

A rebuild checks only the last signature of a chain, so it may hold a liar's worthless signature for a good header. Each server's answer therefore has the signature that it stores, and the words are counted for each signature apart.

AES-GCM does not commit to its key, so a thief can make a batch of his own that opens in two ways. A commitment in the plaintext would not help, since the false reading would pose as an older batch that has none.
We accepted that at first. [The commitment now stands in the ciphertext](bugs/batch-opens-in-two-ways.md), where both readings see it.

A model that had not written the code found two omissions: retired keys could date a line without a warning, and a revoked life was not named. The report now has both.

A list of hits whose text was edited is refused. We first checked only JSON lists, and search's default output is text.

`--max-extra` had no default at first, since a file discloses nothing until it is handed on. But after a stop one batch can have thousands of entries, so [it now has one](bugs/exhibit-discloses-thousands.md).

## The time by which a line existed

A user found that a line had only the start of its epoch, and the day on which the exhibit was made, which may be months later.

| Option | Outcome |
|---|---|
| The servers' own dates of arrival, in their words | Not built. It would date a last epoch too. But it is what servers say today, a refilled disk has later dates, and it needs a new kind of word. |
| The next checkpoint's receipts alone | Not built. They show nothing of a batch unless the checkpoint descends from it. |
| **Those receipts, and the headers from the batch to that checkpoint** | Chosen. It rests on hashes and on signatures of that very minute, and the maker reads the next epoch anyway. |

It costs 143 bytes for each later batch of the epoch, and about 4 kB. One line with 1,060 batches after it took 166 kB, and one with 20 took 23 kB. So an exhibit's 256 MiB
hold lines of roughly 5,000 busy epochs. We could have left out the 64 bytes of each header that follow from the one before, and kept whole headers since every verifier reads those already.

A start of an epoch that retired keys have dated is marked as in doubt. Here such keys simply do not count, which needs no mark.
We first did that only for the receipts. An independent tester saw that three liars and one retired key could then backdate a line by their words.

## Small batches after a stop

The one line that showed a staged theft disclosed 922 others, since a followed file brings all that was logged during a stop at once.
We followed a file of 400,000 real lines, with the emitter and ten servers on four shared cores. These are three alternating runs of each, and four of the last, beside four more of the first.

| Entries in a batch of a file, at most | Seconds until all is saved | The emitter's µs a line | All servers' µs a line |
|---|---|---|---|
| As many as fill 256 KiB, or about 2,000 | 1.5 to 2.2 | 4.0 to 4.8 | 9 to 13 |
| 128 | 3.5 to 4.8 | 6.5 to 7.4 | 23 to 29 |
| 64 | 4.5 to 4.9 | 7.4 to 8.3 | 23 to 30 |
| 32 | 4.5 to 6.1 | 9.7 to 12.6 | 29 to 41 |
| **64 in the first 1,024 such batches after a stop or a freeze** | 2.0 to 2.4 | 5.0 to 5.4 | 13 to 15 |

A bound for all batches would halve what a busy file can bring, for ever. The chosen one costs about half a second at a start with a long backlog, and nothing afterwards. Line 922 now discloses 63 others
where it disclosed 1,988, and line 70,000 still discloses 2,027. We first thought of the first 1,024 batches of each epoch, which needs no count. But a backlog fills an epoch with about 90,000 lines, so most of it would have been in small batches.

## Figures

Ten servers held 40,000 small hosts, on eleven cores of a machine whose load was about 100. 400 hosts wrote 4,000 entries a second for the first 100 s, which covered the first three rows. These are single runs.

| | Seconds | Processor seconds | Peak memory | File | Other entries |
|---|---|---|---|---|---|
| 13 lines of 13 hosts | 0.3 | 0.3 | 36 MiB | 109 kB | 61 |
| The same, past three liars | 1.2 | 0.4 | 34 MiB | | 61 |
| 10,000 lines of 8,538 hosts, with three servers killed after 6 s | 40 | 42 | 500 MiB | 70 MB | 26,810 |
| The same, past three liars | 51 | 46 | 463 MiB | | 26,810 |
| Verifying that | 14 | 13 | 351 MiB | | |

Both large exhibits gave exactly the lines of their list. Verifying uses one core, and checks about 24 signatures for each host. The maker verifies its own file, which is a third of its work.

## The specification of the verdict

`docs/evidence.md` had the verdict as 6,500 words of pseudocode, from which the Python verifier was first written. No test ran it, and every change of a rule had to be made three times.
The page now points to the Python, which is compared with the Go code. Commit d01c7c21 still has the pseudocode.
