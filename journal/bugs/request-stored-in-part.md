# Most of a request was thrown away if its client closed

Fixed.

**How it showed.** A client posted 20,000 lines to a healthy emitter and closed its sending side, as `nc -N` does. Only the first 1,752 to 3,551 were stored, with no finding.

**Cause.** Entries were handed over under the request's context, which ends when the client closes. The first wait for room then failed, and nothing told of the rest.

**Fix.** A body that has come whole is handed over whether or not its client is there. If an outage or a stop leaves no room for the rest, and there is no client to be told, a `dropped` note is sealed at once.
It has no count, and is no refusal: a client that has timed out will send the rest again, and each of its tries would count the same entries.

**Cost.** A request whose client has left keeps its turn for as long as any other would.

**Test.** `TestClientsThatLeaveOrStay` and `TestTheRestOfARequestWhoseClientHasLeftIsNoted`.

**Found by** an independent tester.
