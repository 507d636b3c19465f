# The cluster file's last room can be used up

Open.

**How it shows.** Some 20,000 commands that each revoke a host fill the file up to its reserve. Some 2,000 further changes, and then some 250 answers to breaches, fill the rest.
From then on the authority can sign no cluster file, so no server can be re-keyed and nobody can be revoked. A join of two branches that do not fit into one file is refused too.

**Cause.** The file has at most 4 MiB, and only grows. It names every file that it replaces (R34), every key that a receipt may be under, and every order that an enrollment may count (R2).

**What was tried.** Each host is listed once, and [two reserves](bug-cluster-file-fills.md) keep lists and routine changes from taking the room of a breach. That moves the bound, and does not remove it.

**What is left to try.** Fold a host's old orders into a count, and drop those of lives that are cut whole. Both need a rule for a join with a branch that still has them. The list of replaced files
would still grow by 24 bytes with each change, and to shorten it would strand a host that has been away since the oldest.

**Test.** `TestABreachCanBeAnsweredHoweverManyCameBefore` in `internal/authority`. Expected to fail.
