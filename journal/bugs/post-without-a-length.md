# A POST without a length got 200, and nothing was saved

Fixed.

**How it showed.** `curl` without `Content-Length`, or with chunks over HTTP/1.0, exited 0, and the rebuild was intact without its lines. Requests with a wrong method or path, and those that are not valid HTTP, were turned away and not counted.

**Cause.** `net/http` gives such a POST an empty body, and an empty body is no error. The others never came to the code that counts.

**Fix.** Such a POST gets 411. The handler checks the method and the path itself, and counts what it rejects if that may have had entries. A connection that closes with a request which never came to the handler counts as one refusal.

**Cost.** An empty POST needs `Content-Length: 0`. A scanner that sends something other than HTTP leaves a `refused` finding, as it does with RELP.

**Test.** `TestARequestWhoseBodyIsNotTakenIsRejectedAndCounted`.

**Found by** a tester of the clients and connectors.
