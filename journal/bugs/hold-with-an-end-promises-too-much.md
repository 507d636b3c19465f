# `hold --until` said that it kept more than it does

Fixed.

**Found by** a tester of the operators' commands.

**How it showed.** With `--until`, `hold` said of the hosts: "Nothing of theirs from its start on expires until it is released." But a life that begins after that time is cut as usual.
An operator who relied on the sentence could have let later entries expire. Nothing from the hold's period can.

**Cause.** The sentence was written for a hold without an end, and for the life that a period touches, which does keep all that follows. The rule (R33) and the servers were right.

**Fix.** A hold with an end says that it keeps its period, that a later life expires as usual, and how to keep those too. The rule is unchanged: to keep later lives as well would make `--until` mean nothing.

**Cost.** None.

**Test.** `TestAHoldWithAnEndDoesNotPromiseToKeepLaterLives`. `TestAHoldKeepsItsFirstEpochAndAllLaterOnes` shows the rule.
