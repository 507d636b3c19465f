# A rotation just as the emitter started had files sealed twice

Fixed.

**Found by** an independent tester.

**How it showed.** A pattern also matched the rotated names, and logrotate ran as `emit` started. Of 480 lines, about 70 came twice, and findings said that files were `gone` which were not.

**Cause.** A follower's files were kept for it only until its first try to claim them. If one had just moved on, the pattern took it for a new log.

**Fix.** They are kept until the follower has opened them, or has met a trouble other than a rotation.

**Cost.** None is known.

**Test.** `TestARotationJustAfterAStartRepeatsNothing`.
