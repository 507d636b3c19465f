# A long name in an OTLP request took 400 MiB

Fixed.

**How it showed.** A packed request of 130 KB had one member whose name was 29 MiB of bytes that are not UTF-8. The emitter grew to between 324 and 409 MiB.

**Cause.** Each name was decoded, which makes three bytes of each such byte, and was copied again to be compared with the name of a list. With `--flush-on`, an oversize record was decoded in the same way.

**Fix.** Only names of up to 128 bytes are decoded, and only records that fit into an entry. Of members that are too large, a line takes just enough to show that.

**Cost.** None.

**Test.** `TestAHugeNameInOTLPIsNotDecoded`.

**Found by** an independent tester.
