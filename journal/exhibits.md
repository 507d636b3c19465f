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
