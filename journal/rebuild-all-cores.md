# A rebuild on all cores

**Part.** Rebuilding.

**Subject.** What the servers cost a long rebuild.

**Status.** Stands.

`swlab history` gave 1.5M entries/s warm against a target of 3M, and the ten servers used more processor time than the
rebuilder. **The target is still missed.** The data here is 12 days and 3M entries, with three `mixed` liars.

## What the servers did

On a busy machine they used 23 to 51 CPU seconds a pass, and 10 to 13 after these changes.

| found | done |
|---|---|
| Some seconds after the liars start, honest servers use two to three cores each. A liar's endless list of changes had 1,024 of its inventions put to all peers before it was dropped. This made later passes slower. | Such a list is dropped after 64 failures. |
| A third of a liar's time was signing forged headers. | They sign with a fixed nonce. The signatures are as valid, and the lies the same. |
| Liars forged outlines of every page, which nobody waited for. | The three slowest or suspect servers are asked for outlines only when the other seven do not do, or after 100 ms. |
| A third of an honest server's time was opening key shares. | `crypto/hpke` still does it, with CIRCL's X25519: 28 us for 44. A fuzzer compared the two. It was [removed later](tricks.md#x25519-is-the-standard-librarys). |
| A tenth was clearing a fresh buffer for each read. | The buffers are reused. |

## Results

A quiet machine. The same data, three passes in a row through a pipe, three times alternately. The judge's changes are in it too.

| | a pass | entries/s |
|---|---|---|
| 1ddbc9b | 2.26 to 2.72 s | 1.1 to 1.3M |
| b0c9e37 | 1.30 to 1.87 s, median 1.40 | 1.6 to 2.3M |

`swlab history` itself, which measures straight after the writing, gained less:

| | hours, ms | cold /s | warm /s | servers' CPU s, warm | rebuilder, MiB |
|---|---|---|---|---|---|
| 1ddbc9b | 463; 490 | 799,814 | 1,465,724 | 26 | 590 |
| b0c9e37 | 280; 288 | 1,518,677 | 1,330,723 | 40 | 638 |
| b0c9e37 | 295; 264 | 1,365,651 | 1,160,186 | 51 | 603 |

Straight after the writing, the three servers that were just restarted as liars are still comparing the last 25 s, here days,
with their peers. In a profile of that (10 days, busy machine, 1.86M/s warm) it was a third of the liars' time, and a sixth went
to reading the ring's folder for every row of a list. That is now done once for each host, and was not measured again.

The rebuilder uses about 19 CPU seconds a pass and settled servers about 11, so 32 cores that never waited would just reach 3M/s.

## What did not help

- *More or less work ahead.* 96 MB in chunks of 2 MB took 1.34 to 1.62 s; 160 MB 1.38 to 1.59; 160 MB in chunks of 4 MB 1.27 to
  1.55; 48 MB in chunks of 1 MB 1.41 to 1.71. Six runs each. It stays as it was.
- *Remembering the best four from one host's rebuild to the next* (100f038). For 1,000 short streams on a busy machine it took
  11.3 and 11.0 CPU seconds for 13.1 and 12.8, in the same time. But the reports named 113 and 184 rejected shares for 1,020 and
  1,467: an investigator would see far less of the tampering. It was taken out again.
