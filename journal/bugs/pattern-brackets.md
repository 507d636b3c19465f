# Brackets in a pattern did not mean what they mean in the shell

Fixed.

**How it showed.** `[!d]*.log` followed only `debug.log`. `*[[:digit:]].log` and `app[-_]*.log` followed nothing.

**Found by** an independent tester.

**Cause.** `filepath.Match` has other rules for brackets, and its error was thrown away.

**Fix.** Brackets are translated for it. Unknown classes, backward ranges, braces and extended patterns are refused. As in the shell, no wildcard finds a name that begins with a dot,
but such a file that has a position is still followed.

**Test.** `TestAPatternFindsWhatTheShellFinds`, which asks bash, and `TestAPatternThatWouldMeanSomethingElseIsRefused`.
