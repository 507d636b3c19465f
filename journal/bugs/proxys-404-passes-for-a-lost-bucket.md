# A proxy's 404 page passed for the loss of the whole bucket

Fixed.

**How it showed.** A proxy in front of the object store answered with a plain 404 for 40 s. The server called every remote segment damaged, and fetched all of it from its peers.

**Cause.** The S3 client gives the code `NoSuchKey` or `NoSuchBucket` to any 404, and the store believed it.

**Fix.** A code counts only with the store's error document or its request id. The answer to a HEAD has no document, so without an id one byte is read to find out. An answer of the type `text/html` is no object either.

**What failed first.** Believing only the document broke the runbook for an object that may be listed and not read: the read is refused, so only the HEAD can show that it was deleted.

**Test.** `TestAProxysPageIsAnOutageAndNoLoss` in `internal/server/store`.
