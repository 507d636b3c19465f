# The two verifiers disagree on a few forged bundles

Open.

**How it shows.** With `-bundles 1200`, `TestRandomBundles` fails on the seeds 832, 844 and 1163. On the first, the Python verifier says `intact` where the product says `purged`. On the others it accepts a bundle that the product refuses.
These bundles are made with every key at hand, the authority's included.

**Cause.** It has not been traced. By reading, the forger signs cluster files that do not name all the files that their predecessors replace. The product forgets a file that is replaced, while the specification and the Python verifier keep it.

**What is left to try.** No fix has been built yet. If that is the cause, both verifiers should refuse such files alike.

**Test.** `TestTheVerifiersAgreeOnFurtherRandomBundles`. Expected to fail.
