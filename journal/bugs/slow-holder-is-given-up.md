# A rebuild gave up on a needed holder whose shares were arriving

Fixed.

**How it showed.** Four honest servers were up, one behind a steady 128 KiB/s. Of a host's 50 MB, a rebuild returned 6,128 of 50,000 entries, after 48 s. The program of 2187ff76 returned all.

**Cause.** [The run's account](../one-account-for-waiting.md) saw progress only when an answer had ended. Four of the rebuild's own questions shared the link, so none ended within the account's 40 s.

The rule for an answer's pace had long had the same mistake. Each question had to bring 64 KiB/s, however many shared the link.

**Fix.** A server is judged by what all its answers bring together, while they arrive.

- Shares in unfinished answers are checked against the signed roots. Each 16 KiB of true shares gives the account a second back. False or repeated ones give nothing.
- It is enough if all fetches from one server bring 16 KiB/s between them. The account bounds what junk can earn by that. Repair has no account, and keeps its rule.
- A share cannot be checked until it is whole. If a large one is missing, the account grows by the time that four of them need.

**What each part gives.** These are the entries returned of 50 MB, on a simulated clock.

| | Batches of 200 kB, 128 KiB/s | The same at 32 KiB/s | Batches of 2 MB, 128 KiB/s, after a liar has spent the account |
|---|---|---|---|
| Before | 40% | not run | not run |
| An account that is never spent | 100% | 32% | 100% |
| The first part | 100% | 32% | 0% |
| The first two | 100% | 100% | 0% |
| All three | 100% | 100% | 100%, of 20 MB |

We only reasoned through two other ways. With one question at a time, a full epoch still takes over 40 s below 100 KiB/s. To refill the account at any true share would sell liars 40 s for 64 bytes.

**Cost.** A liar who sends true shares earns their time in each try, as an honest holder does. And [liars get the time of a large share](liars-get-the-time-of-a-large-share.md).
Shares are decoded twice, but only in chunks that have waited a second while the account is in use.

**Tests.** `TestAHolderWhoseSharesAreArrivingIsNotGivenUpOn`, `TestTheLargestSharesHaveTimeToArrive` and `TestRepeatedAndFalseSharesEarnNoTime` in `internal/investigate/gather`.

**Found by** an independent tester.
