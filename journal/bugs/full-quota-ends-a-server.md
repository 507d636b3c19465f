# A full quota stops a server, and it does not start again

Fixed.

**How it showed.** Another program filled a Btrfs quota over seven data folders. The servers exited, took their catalogues for damaged, and did not start. A rebuild got none of 100 saved entries.

**Cause.** The server tested for `ENOSPC` alone, and a quota gives `EDQUOT`. The emitter already knew both.

**Fix.** Every such test is now `durable.IsFull`. A truncation or a removal that lacks room stops neither a commit nor a start.
The file system goes on showing free room, so the store tries to take 16 MiB at its start and after each such refusal. It counts as full until that succeeds.

**Test.** `TestUnderAFullQuotaAStoreIsFullAndStartsAndServes` in `internal/server/store`.

**Found by** an independent tester.
