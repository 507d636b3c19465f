# A request of nothing but braces cost the authority thousands of times its size

Fixed.

**Found by** a developer, who read the decoder of `FuzzParseRequests` and measured it.

**How it showed.** Reading a file of `{` allocated 2,600 bytes for each of its own. In a file of `{}`, every two bytes were kept as a request of about 170. A stolen host can hand in such a file, and `enroll` reads up to 512 MiB.

**Cause.** So that one bad request keeps no other out, each opening brace begins a request, and each got a JSON decoder of its own.

**Fix.** What is too short to have a role and a link key is refused without a decoder.

**Cost.** The reason given for such a piece is only that it is too short, and a run of them is named once.

**Test.** `TestAFileOfBracesCostsLittleToRefuse` in `internal/cli`.
