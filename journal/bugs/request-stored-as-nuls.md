# The start of a request was stored as NULs

Fixed.

**How it showed.** `curl -T file --max-time 2` gave up while the emitter was paused. The first 4 KiB of its lines came back as one entry of NULs, and the verdict was `intact`.

**Cause.** A connection wiped net/http's read buffer whenever a write failed, taking that for the end. But `100 Continue` is written before the body is read, and the body was in that buffer.

**Fix.** A failed write wipes the buffer only after the handler has returned. Before that, the handler wipes it, once it has finished with the body.
Wiping when the connection is closed looks simpler, and would be worse: net/http has given the buffer to a pool by then, and another connection may be using it.

Every other wipe between a socket or file and the seal was read for the same mistake: those of the scanner, datagrams, base64 lines, unpacked bodies, OTLP, followed files and the journal.
Each wipes a buffer of its own, in the goroutine that reads it, after the last use. This was the only wipe of a buffer that belongs to a library.

**Cost.** None.

**Test.** `TestWhatIsSealedIsWhatWasPosted`.

**Found by** an independent tester, with curl.
