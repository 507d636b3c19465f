# No merged segment moves to Google's store

Fixed.

**How it showed.** With a mock under the name `storage.googleapis.com`, the test object passed and every merging move failed. A single segment moved, but took a server with a limit of 768 MiB to 1,292.

**Cause.** For that one name, the client's `PutObject` sends no parts. It refuses an unknown size, and holds an object of a known one in memory.

**Fix.** The store sends the parts itself, through the client's lower interface, so every store gets the same requests. Each part has its own time limit, where a store that stopped reading used to hold a move for up to 17 hours. Google's real store was not tried.

**Cost.** About a hundred lines that the library had.

**Test.** `TestAnObjectGoesInPartsWhateverTheStoreIsCalled` in `internal/server/store`.

**Found by** an independent tester.
