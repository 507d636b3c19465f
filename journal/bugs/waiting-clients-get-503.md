# Clients that waited with a closed sending side got 503, or false findings

Fixed.

**Found by** an independent tester, and for distant clients by a review.

**How it showed.** Three clients posted the same line at once, without a key, and closed their sending sides. Only the last got 200, and three lines became six. A distant one that posted a line twice got a `dropped` finding.

**Cause.** An equal request took over from any client that had sent a FIN. And since a distant client's reset takes a round trip, its FIN alone counted as leaving.

**Fix.** The emitter asks, and waits for the reply. It sends the next byte of `HTTP/1.`, which the client's kernel either acknowledges or answers with a reset. The rule for clients on this machine is gone, since this one covers them.

**A wrong guess.** We meant to go by the one byte that [is sent at the FIN](half-closing-client-gets-no-200.md). But a client that has read it, and then gives up, closes without a reset, and would pass for waiting.
So a fresh byte goes out when an equal request comes, and the last is kept for just before the 200. If the six others are used up, a retry is stored anew, and the first try is noted when it is forgotten.

**Cost.** Such a client's 200 comes one round trip later. An equal request holds up its listener for a round trip, and for a second if the client's machine has vanished.

**Test.** `TestClientsThatCloseTheirSendingSideAreToldFromThoseThatHaveGone`.

**Changed test.** A case of `TestARepeatedRequestIsStoredOnce` let a half-close stand for a client that has left. It now closes the connection.
