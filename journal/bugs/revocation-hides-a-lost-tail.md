# A revocation made a window intact although its entries were lost

Fixed.

**How it showed.** A life whose clock was 30 s ahead saved six entries, which seven servers then lost. It was revoked, and the next life's receipts showed that the servers had the order before a window.
The lost entries were dated inside that window, and three servers showed their signed end. The verdict was `intact`.

**Cause.** The first fix for [a thief's signed ends](signed-end-of-a-revoked-life.md) dropped all findings about such a tail. But receipts go by the servers' time, and a window selects entries by the host's.

**Fix.** A signed end that shows something to be saved beyond what is proven always leaves a finding. A revocation can only turn damage into an open end.

**Cost.** A thief and one liar can keep the later windows of a revoked life `open`. No rule can avoid both. In one history a host with a fast clock saves an epoch that is dated inside the window, and servers lose it.
In the other a thief signs the same epoch after the revocation, and gives it to the same servers. Every answer is the same in both. `--life` asks for the next life alone.

**Test.** `TestALostTailOfARevokedLifeThatIsDatedInsideTheWindowIsNotIntact`, in `rebuild`. `TestASignedEndOfARevokedLifeLeavesAWindowOfTheNextLifeOpen` expected `intact` for the second history, and now expects `open`.

**Found by** someone whom this entry did not record when it was written.
