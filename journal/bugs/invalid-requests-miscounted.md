# An invalid request on a kept connection was not counted, and a harmless one was

Fixed.

**How it showed.** A connection's second request had `Content-Length: five` and got 400. The rebuild was intact, with no finding. And `OPTIONS * HTTP/1.0`, with which some monitors probe, got 200 and left a `refused` finding.

**Cause.** The count went by the states of `net/http`, which does not call a connection active again for a request that has arrived whole. It also answers `OPTIONS *` past the handler.

**Fix.** An answer shows a request too: one that the handler has not given is counted. `OPTIONS *` goes to the handler.

**Cost.** `OPTIONS *` gets 405, or 404 on `--otlp`.

**Test.** `TestALaterRequestOfAConnectionThatIsNotValidIsCounted` and `TestAProbeWithOptionsIsNoRefusal`.

**Found by** a tester who attacked the fix for [a POST without a length](post-without-a-length.md).
