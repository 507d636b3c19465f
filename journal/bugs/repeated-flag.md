# `hold --hosts a --hosts b` held only b

Fixed.

**How it showed.** The command exited with 0, and the entries of a went on expiring.

**Cause.** Of a flag that takes one value, the last one won. That was so for every such flag.

**Fix.** Before any command runs, its command line is read once more. Two different values for a flag that does not add them up are bad usage.
Only `--cluster` and six lengths of time, such as `--timeout`, can still be overridden. They are listed by name, and none says what is held, deleted or rebuilt.

**Cost.** A script can no longer override another flag by repeating it.

**Tests.** `TestAHoldLeavesOutNoHostThatWasNamed`, and `TestNoFlagDropsAValueThatItWasGiven`, which tries every flag of every command.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
