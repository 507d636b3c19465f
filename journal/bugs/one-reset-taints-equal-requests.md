# One reset connection gave every later equal request a finding

Fixed.

**How it showed.** A client read its 200 and closed with `SO_LINGER` 0. Each of five later heartbeats got `dropped`.

**Cause.** An answer that [may have been missed](copies-without-a-key-or-finding.md) was remembered for two minutes, however often its request was confirmed meanwhile.

**Fix.** It is forgotten once an equal request that has got the note is confirmed. If that answer is missed too, it takes the first one's place.
To forget it at any equal confirmation would be wrong: a request that began before the reset has no note.

**Cost.** The first equal request still gets the note, since a reset does not show whether the answer was read.

**Test.** `TestOneMissedAnswerCastsDoubtOnOnlyOneEqualRequest`.

**Found by** an independent tester.
