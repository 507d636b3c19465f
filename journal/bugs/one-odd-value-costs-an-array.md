# One `NaN` cost all 6,000 records of a posted array

Fixed.

**Kind.** Lines can be lost before they are sealed.

**Effect.** A body of 1.3 MB that was not strict JSON became one line, and was refused. The answer and the sealed count said that one entry was refused, and that all others were saved. Objects without newlines between them went the same way. A protobuf body was cut at each byte 10, and got 200.

**Breaks.** 13, 79.

**Shown by.** The cases `odd`, `uncut` and `binary` of `TestWhatIsSealedIsWhatWasPosted`, and `TestOnlyABatchOfObjectsIsSplit`.

**Found by** an independent tester.

**Cause.** An array was split only if all of it was valid.

**Fix.** A batch is cut by its brackets and quotes alone, and an object that is not strict JSON is kept as it came. An oversize line that looks like a batch gets a note that its count is the least. The answer gives both counts. Binary formats get 415.

**What lost.** Refusing the whole body with 400 is simpler, but shippers then drop it, so one value from an intruder would still cost 6,000 records. Splitting any line of several objects would change text logs, so only a body of one line is split so.
