# A mistyped `--source` left a search at exit code 0

Fixed.

**Found by** a review.

**How it showed.** `search --source /var/log/auth.lgo -e root` searched nothing, warned, and exited with 0.

**Cause.** The globs that had met no source were listed in the report, and had no say in the verdict.

**Fix.** Each such glob is a blind spot, and the search is `open`. A glob that fits an input which the host has sealed that it reads counts as met, so a quiet log still gives a proof.
`merge-searches` judges the globs over all its folders. A first `tail --once` exits with 5 likewise. A resumed one only says so, since a quiet source is often missing among the latest entries.

**Cost.** A slice in which no host has the source exits with 5 by itself. So does a quiet file that is followed by a pattern.

**Tests.** `TestOnlyASourceThatAHostHasGivesAProof` and `TestSearchNamesWhatItCouldNotSee`, which had demanded exit code 0.
