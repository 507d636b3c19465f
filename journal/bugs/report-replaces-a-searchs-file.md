# The report of a search could replace one of that search's files

Fixed.

**Found by** an independent tester.

**How it showed.** `merge-searches m0 m1 --report m0/finished.json` overwrote its own input.

**Cause.** The report's name was compared with the files that flags name, and not with those in the folders. `search --out` had the same mistake.

**Fix.** Both refuse a name that belongs to a search's folder, with exit code 2. Any other name in that folder is still taken.

**Test.** `narrow-runs.txtar` in `test/operator`.
