# One long line stopped a whole feed for good

Fixed.

**Found by** an independent tester.

**How it showed.** A line of 180,000 control characters became a body of over 1 MiB. The receiver answered 413, and no line of any host arrived afterwards.

**Cause.** A body had at least one line, however long, and nothing led past one that was refused.

**Fix.** A line is cut to 1 MiB, and halved while the receiver answers 400, 413 or 422 to it alone, down to 1 KiB. It keeps all that names the entry, and gains `shortened_from`.
It stays short only if the whole was refused seven times in six seconds before, and three times after, the short one was taken. Once the receiver has shown its limit so, one refusal each is enough. So a receiver that refuses everything for a while still gets it whole.

**Cost.** The largest entries, of about 1 MiB, never arrive whole by `--post`. The promise check met that, and now demands the mark and the true beginning.
The first such line holds up the feed for seven seconds. A receiver that recovers just among the short tries gets both forms. A line that is refused for its words, as by a firewall's 403, still holds up the feed: that answer looks like a token that has ended.

**Test.** `TestALineThatTheReceiverWillNotTakeComesShortened`, `TestAReceiverThatRefusesAllForAWhileGetsEachLineWhole` and `TestAHiccupOfTheReceiverShortensNoLine`.

**Wrong guesses.** At first two refusals with no pause were enough. An independent tester had a line shortened by a receiver's hiccup.

**A later find.** Any line that was longer than the shortened one made the feed forget the limit, so lines of mixed sizes cost 6.6 s each. It now takes one as long as the refused line: `TestALineThatFitsDoesNotMakeAFeedForgetTheReceiversLimit`.
