# A test's server now and then finds its port taken

Fixed.

**How it showed.** `TestAHostMayNotAskWhatCanBeCut` once failed with "address already in use", while the store's tests ran beside it.

**Cause.** Tests that start an S3 server asked the kernel for a port, gave it back, and passed its number on. A bench could be given that port before the S3 server listened. A bench holds its ports against
all but a listener that names the number, so the S3 server then took it. That order of calls gives the same error by hand, and no other test on that address listens by number on such a port.

**Fix.** Each S3 server has a loopback address of its own, and a port below those that the kernel hands out.

**Cost.** None.

**Test.** None of its own, since the fault was in the tests.

**Found by** someone whom this entry did not record when it was written.
