# A rebuild through a link in `/dev/shm` overwrote the earlier evidence

Fixed.

**Found by** a review.

**How it showed.** `rebuild --evidence /dev/shm/case/link`, where the link led to earlier evidence, emptied that file and wrote into it. It exited with 0, and kept no `FILE.earlier-1`.

**Cause.** Every link under `/dev/` passed for the name of a descriptor, such as `/dev/stdout`, and was written directly. The review suspected ordinary files there too, but those were handled rightly.

**Fix.** Of the links under `/dev/`, only those in `/dev` itself and in `/dev/fd` are taken for descriptors. Any other is followed, and judged by what it leads to.

**Test.** `TestALinkInSharedMemoryIsNoDevice`.
