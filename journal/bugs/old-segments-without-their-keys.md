# A server without its old keys counted as whole once its old segments were copied in

Fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A server was re-keyed from a new folder and started on an empty disk. The old disk's segments were copied in while it ran. `status --wait` then succeeded with a full margin,
although a rebuild from four servers that included it gave none of 1,000 entries. That breaks promise 39.

**Cause.** [The search for epochs that need a lost key](kept-disk-without-its-keys.md) ran once, at the start, when the store was empty.

**Fix.** Its result holds only for as long as the store's count of losses stands still. A file that is put back raises that count, and the search begins anew.

**Cost.** A server that lacks an earlier key reads one checkpoint of each stream after each such change, and is out of the margin meanwhile.

**Test.** `TestOldSegmentsThatAreCopiedInDoNotMakeAServerWithoutItsOldKeysWhole` in `internal/server`.
