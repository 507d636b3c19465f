# The unread messages of a RELP client that died were dropped with no note

Fixed.

**How it showed.** A client sent 2,000 messages and ended while the emitter was paused. Not all of them were stored, and there was no finding.

**Cause.** An answer that could not be written closed the connection, with whatever was still in it. The client was expected to send that again.

**Fix.** The connection of a client that has left is read to its end, and a session that ends without `close` gets a `dropped` note.

**Cost.** If the client does come back, it repeats those messages.

**Test.** `TestClientsThatLeaveOrStay`.

**Found by** an independent tester, by reading.
