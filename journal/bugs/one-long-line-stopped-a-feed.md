# One long line stopped a whole feed for good

Fixed.

**Found by** an independent tester.

**How it showed.** A line of 180,000 control characters became a body of over 1 MiB. The receiver answered 413, and no line of any host arrived afterwards.

**Cause.** A body had at least one line, however long, and nothing led past one that was refused.

**Fix.** A line is cut to 1 MiB, and halved while the receiver answers 400, 413 or 422 to it alone, down to 1 KiB. It keeps all that names the entry, and gains `shortened_from`.
It stays short only if the whole was refused twice before, and once after, the short one was taken. So a receiver that refuses everything for a while still gets it whole.

**Cost.** Such a line takes up to 13 requests, and a receiver that recovers among them gets both forms. A line that is refused for its words, as by a firewall's 403, still holds up the feed: that answer looks like a token that has ended.

**Test.** `TestALineThatTheReceiverWillNotTakeComesShortened` and `TestAReceiverThatRefusesAllForAWhileGetsEachLineWhole`.
