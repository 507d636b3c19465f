# `tail --post` sent every try down one dead connection

Fixed.

**Found by** two independent testers.

**How it showed.** An HTTP/2 connection went silent, while new ones worked. No line came for 948 s, or for longer if a balancer acknowledged the bytes.

**Cause.** Go's default transport prefers HTTP/2, where a timeout ends the request and keeps the connection.

**Fix.** The poster speaks only HTTP/1.1. It has one request at a time, so it gained nothing by HTTP/2. Pings would not have noticed a worker that hangs behind a live connection.

**Cost.** A receiver must speak HTTP/1.1.

**Test.** `TestATryAfterATimeoutTakesANewConnection`.
