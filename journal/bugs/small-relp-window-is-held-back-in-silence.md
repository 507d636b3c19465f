# A RELP client with a window under 128 was held back with no finding

Fixed.

**Found by** an independent tester, with rsyslog.

**How it showed.** With `windowSize="100"`, a line that was logged in an outage was sealed only after it. A search of its time exited with 0.

**Cause.** A client counted as held back once it was owed 128 answers, which is rsyslog's default. No client says what its window is.

**Fix.** The number is gone. A client that is owed any answer, and has stopped sending, may be held back.

**Cost.** A client that merely has nothing to say looks the same. So an outage of over ten seconds, in which a RELP client sends a message and then pauses for that long, has an `unreadable` finding.

**Test.** `TestARELPClientThatWaitsForItsAnswerIsHeldBack`.
