# The two verifiers disagreed on a few forged bundles

Fixed.

**How it showed.** With `-bundles 1200`, `TestRandomBundles` failed on the seeds 832, 844 and 1163. On the first, the Python verifier said `intact` where the product said `purged`. On the others it accepted a bundle that the product refused.
These bundles are made with every key at hand, the authority's included.

**Cause.** The forger signs cluster files that do not name all the files that their predecessors replace. The product forgot a file once it was replaced, and with it all that the file had named.
So it took the purges of a file that the authority had already replaced, and refused a statement whose file it had been given. The specification and the Python verifier keep every file.

**Fix.** The fold keeps every file that it has taken, as the specification says.

**Cost.** None. No rule and no format changed.

**Test.** `TestTheVerifiersAgreeOnFurtherRandomBundles`, in `test/verifier`.

**Found by** someone whom this entry did not record when it was written.
