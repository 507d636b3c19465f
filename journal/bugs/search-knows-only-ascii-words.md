# The advised `\b` did not find a word that begins or ends beyond ASCII

Fixed.

**How it showed.** `search -E -e '\brené\b'` exited with 0 and no hit, over a line with that word between spaces. `\w` and `[[:alpha:]]` missed such letters too, and `-i` missed the Turkish dotless i.

**Cause.** Go's classes and word edges know only ASCII.

**Fix.** A text that is not ASCII is also matched with the classes spelt out for all alphabets. Package `regexp` cannot be told what a word is, so a short loop of ours runs its compiled program. `[[=e=]]` is refused. To refuse `\b` beside such a letter would have left `\b\w+\b` wrong, and an engine that backtracks would let an intruder's entry take exponential time.

**Cost.** One search takes at most 2,000 classes such as `\w`.

**Tests.** `TestWhatGrepFindsInAMessageIsFoundInItsEntry` and `TestBadPatternsAreRefused`.

**Found by** an independent tester.
