# A join that stopped halfway left a restored authority believing that it was whole

Fixed.

**How it showed.** The runbook has the operator give `join` a folder of files, first without `--yes`. One of them was known already, and the next needed a join, which was not signed.
After `recall` the authority began lives all the same, and the join revoked them when it was made. With three branches, the run without `--yes` also showed only the first of two joins, and the second was then signed unread.

**Cause.** `join` took its files one at a time, and the first that it took ended the need for a join.

**Fix.** It takes in all of its files or none, and shows every join before it asks. The authority notes in `standing.json` each file that it was shown and does not include, and begins no life until it does.

**Cost.** An operator who has shown `join` a file, and then wants to give that branch up, has to say so with `recall --nothing-missed`.

**Test.** `unfinished-join.txtar` in `test/operator`.

**Found by** someone whom this entry did not record when it was written.
