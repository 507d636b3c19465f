# An oversize line of a request was reported at the request's end, or never

Fixed.

**How it showed.** Line 11 of 20,000 was too large. The finding stood at 20,000, and a rebuild of the first 5,000 had none. If the request got 503 half way and was not repeated, the whole stream had none.

**Cause.** A request remembered only whether it had counted its refusals, so it counted them all after its last entry.

**Fix.** Each is sealed where it comes. The request's position has their number, so a later try counts none again. A position of an earlier release has only the flag, which stands for all of them.

**Cost.** Four more bytes in the position of such a request.

**Test.** `TestAnOversizeLineOfARequestIsRefusedOnceAndAtItsPlace`.

**Found by** an independent tester.
