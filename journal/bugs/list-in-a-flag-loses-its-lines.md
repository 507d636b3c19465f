# A list in a flag lost all but its first line

Fixed.

**Found by** an independent tester.

**How it showed.** `search --ip "$(cat networks.txt)"` had no hit and exited with 0, with the intruder's network on the second line. `--hosts` of `search`, `tail`, `index` and `grant` did the same.
And `search --hosts a b --ip X` took `b` for a pattern.

**Cause.** pflag's `StringSliceVar` reads one record of CSV, and drops the rest. The check for a stray argument counted only `-e` and `-f`.

**Fix.** One type, `command.ListFlag`, reads every such list, and splits it at commas and at line ends. An argument beside `--ip`, `--and` or `--not` is refused, and so is a `--source` with a line end.

**Cost.** `search TEXT --and OTHER` now needs `-e`.

**Tests.** `TestNoListInAFlagLosesALine`, which goes through every flag of every command, `TestAListKeepsEveryName` and the script `questions`.
