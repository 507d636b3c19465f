# An emitter was ready while the servers denied every offer

Fixed.

**How it showed.** A reinstalled host, whose earlier life's revocation was not published yet, accepted 5,519 entries and saved none. `/readyz` said ready.

**Cause.** Readiness went by connections.

**Fix.** It also goes by saves, whatever the reason for their absence: the run must have had one, and nothing may have waited for ten seconds without any.

**Cost.** A host whose saves are over ten seconds apart is not ready in between.

**Test.** `TestAnEmitterWhoseOffersAreAllDeniedIsNotReady` in `test`.

**Found by** a model that used the product as an operator would.
