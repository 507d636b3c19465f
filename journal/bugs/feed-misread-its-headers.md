# `--post-headers` misread files in silence

Fixed.

**Found by** two independent testers.

**How it showed.** An indented line was joined to the one before, so a real receiver stored the lines under another tenant. `Host` was dropped, a header that was commented out was sent, and a name with a space failed every request.

**Cause.** The file was read as the head of a mail. Go's client also ignores `Host` among the headers.

**Fix.** Each line is trimmed and read alone, also from UTF-16. Comments are skipped, and `Host` is set on the request. What cannot be sent as it stands is refused at the start, by its line's number and without quoting it.

**Cost.** A header that is repeated, folded, empty or followed by a comment is now refused.

**Test.** `TestHeadersAreReadAsTheyWereMeant`, `TestAHeaderThatCannotBeSentIsRefusedAndNotQuoted` and `TestATryAfterATimeoutTakesANewConnection`.
