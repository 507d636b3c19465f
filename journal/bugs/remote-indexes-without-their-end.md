# One wrong bit at the end of a `.remote` file silences its server for an hour

Fixed.

**How it showed.** The last bit of a `.remote` file was flipped. Its object was whole. The server stayed `catching-up`, and its word counted for no host.

**Cause.** The store denied nothing until a mend had made the object a stray. A mend leaves a remote segment alone for an hour after each start, and needs room for all of the object.

**Fix.** The file is made again from its object, as an `.ondisk` file is. If the object's own indexes are damaged too, the store takes back what it lacks of it. A missing object holds nothing up, and is read when it is back. An `.ondisk` file whose first attempt fails now goes the same way, where it used to count as read.

**Cost.** The object is verified again, as any that is put back.

**Test.** `TestIndexesWithoutTheirEndKeepNoStoreWaitingForAMend` in `internal/server/store`.

**Found by** an independent tester.
