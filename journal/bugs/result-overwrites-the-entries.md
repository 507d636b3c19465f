# A report could overwrite the entries or the evidence

Fixed.

**Found by** a tester of the clients and connectors.

**How it showed.** With `rebuild --report /dev/stdout >out`, the report landed on the first entries. With `--report out >out` it replaced them all, and with `--report X --evidence X` one replaced the other.
Each run exited with 0. That breaks promise 23.

**Cause.** The file behind a descriptor was opened anew, and so written from its start. And nothing compared the names of the results.

**Fix.** A result that is sent to the standard output or error shares that descriptor. One that would replace the entries, another result, the receipts file or the evidence that is being verified is refused before any work is done.

**Cost.** None.

**Test.** `TestNoResultOverwritesAnother` in `test`.
