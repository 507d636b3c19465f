# A list's bullet stayed in the pattern, so a listed path found nothing

Fixed.

**Found by** an independent tester.

**How it showed.** `-f` with `- /tmp/.x/kworker`, `1. /dev/shm/.a` or `/var/tmp/upd.sh # dropper` gave no hit and exit code 0. And the `#` of a blocklist's heading made a hit of every entry with that sign, and had `--index` refuse the file.

**Cause.** A bullet or a remark was noticed only beside an address, a hash, a domain or a URL. Every comment was searched for.

**Fix.** A line is searched for both with and without its bullet or number, whatever follows. A remark after ` # `, ` // ` or a long dash is refused beside any text, and the other kinds of remark also beside a path or a name with a port.
A line that only frames a heading, such as `####`, is left out.

**Cost.** A pattern that really has ` # ` needs `-F`. `/tmp/.x dropper` still passes as a phrase, since nothing tells it from a command.

**Wrong guesses.** To count paths among the indicators would have been shorter. But a line of several indicators is refused, and `/bin/sh /tmp/x` would be one.
The first fix left out every comment without a letter, and trimmed all dots off a path. An independent tester then lost `#[0-9]+` and `#!/`, and got every use of `/tmp/` for `/tmp/...`.

**Tests.** `TestAnItemOfAListIsFoundWhateverItIs` and `TestTheBareLinesOfAHeadingAreNoPatterns`.
