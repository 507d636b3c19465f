# A log that has its size beforehand was not read

Fixed.

**How it showed.** A writer made its log 32 MiB long, and filled it through a mapping. No later line was read, there was mostly no finding, and `search` called the host covered.

**Found by** an independent tester.

**Cause.** The follower counted the NULs at the end as searched, and waited for the file to grow.

**Fix.** A file that ends in four or more NULs is taken to end before them, and each round looks for text there. Its writer may cut them off at its end without a finding, [once they are known to be padding](wiped-line-passes-for-padding.md).

**What failed.** The test first restarted the emitter with two NULs left. A start takes so few for text, as in UTF-16, so a line that just fits into them is read only once the file grows.

**Cost.** A new time without growth is no finding in such a file, since every honest line leaves that. Lines that are written and wiped there between two looks are [like none](line-cut-off-unseen.md). NULs at the end of a rotated file are no longer an entry. Each round that finds growth reads four more bytes.

**Test.** `TestALogThatHasItsSizeBeforehandIsReadAsItIsFilled`.
