# With three servers down, a receipt from a lost disk stopped a host for good

Fixed.

**Found by** an attack on agreement, before it was turned on.

**How it showed.** Three servers were down. A fourth signed for a batch, and then lost its disk. Once it was sound again, seven servers were up, and the host saved nothing.

**Cause.** A fanout offered nothing to a server whose receipt it had. The other six waited for that server's vote, and it had none until it was offered the batch.

**Fix.** When a server answers "later" to an offer that has been open for 10 s, the stream's overdue offers are made again to the servers that have signed for them.

**Test.** `TestAnOverdueOfferIsMadeAgainToThoseThatHaveSigned` in `internal/fanout`.
