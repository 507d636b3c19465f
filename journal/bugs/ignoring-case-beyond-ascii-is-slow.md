# With -i, each pattern beyond ASCII added to a search's time

Fixed.

**Found by** an independent tester.

**How it showed.** 300 Cyrillic patterns took 31 processor seconds on 20,000 lines.

**Cause.** The dictionary knew only the cases of ASCII, so such patterns became one regular expression.

**Fix.** The dictionary folds the case of all letters, in its texts and in an entry that is not ASCII. That search takes 0.17 s, and one for 10,000 patterns 0.4.

**Tests.** `TestFixedPatternsInAnyAlphabetNeedNoExpression`.
