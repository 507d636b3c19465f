# At a round trip of 300 ms, `status` called healthy servers unreachable

Fixed.

**Found by** an independent tester.

**How it showed.** It exited with 3 in six calls of six on idle clusters, where 93b3c97c succeeds. That breaks promise 39.

**Cause.** One timeout of two seconds covered the handshake and all questions, which are asked in turn. The question for a server's account made that seven round trips.

**Fix.** A server has the timeout for its first answer, and as long again for the other three. Asking all four at once would take four handshakes, and a timeout for each answer would let a liar cost eight seconds.

**Cost.** A liar who answers once and then stalls can hold `status` for four seconds, where it was two.

**Test.** `TestADistantServerIsReachedAndASilentOneIsNot`.
