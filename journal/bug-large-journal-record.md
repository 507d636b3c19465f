# One large record from any user stops `--journal`

Open.

**How it shows.** After a record with a binary field of 16 MiB, a host that is short of memory reads nothing more from its journal. There are `unreadable` notes.

**Cause.** `journalctl` needs forty times that size to print it as JSON. It fails, and is started again at the same cursor.

**What is left to try.** No fix has been built yet. Read `--output=export`, or step over a record after a failure at the same cursor, and count it as refused.

**Test.** `TestALargeJournalRecordDoesNotKeepLaterOnesFromBeingRead`. Expected to fail.
