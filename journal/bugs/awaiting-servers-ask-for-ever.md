# Servers that await the same batch ask each other for ever

Fixed.

**How it showed.** Two servers had lost their objects, with a batch that may have been saved. After five questions about that host, each peer was asked for 185 statements in a second, with no end.

**Cause.** A question about such a host [sets off the asking of the peers](lost-bucket-is-awaited.md). So did the peers' own questions, and each asking thus set off one on every other server that awaited the batch.

**Fix.** A peer's question sets nothing off. That also keeps a liar from having a server ask all the others.

**Cost.** None.

**Test.** `TestServersThatAwaitTheSameBatchDoNotAskForEver` in `internal/server`.

**Found by** someone whom this entry did not record when it was written.
