# A first syslog message that is cut short passes for a whole one

Fixed.

**How it showed.** A sender without counts died inside its first message. The part was sealed, and no finding said so.

**Cause.** Some senders end each message by closing, so `syslogStream.line` did not note a first message without a newline.

**Fix.** Whether it was cut cannot be known, but that it had no end can. The exception is gone.

**Cost.** A sender that ends its messages only by closing now causes a `dropped` note, at most one in ten seconds.

**Test.** `TestAFirstSyslogMessageThatIsCutShortIsNoted`. The case `cut-short` of `TestNetworkInputs` wanted no finding for the very same traffic, and now wants one.

**Found by** someone whom this entry did not record when it was written.
