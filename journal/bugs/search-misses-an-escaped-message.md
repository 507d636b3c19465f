# A search missed what grep finds in the message as it was logged

Fixed.

**How it showed.** An OTLP or journal record had a tab just before an address. `search -w` for that address exited with 0 and no hit. So did a search for `jürgen`, if the client had written the letter as `\u00fc`.

**Cause.** The search matched only the entry's own bytes, which are JSON. The `t` of `\t` then touches the address. Quotes, backslashes, `^` and `$` failed likewise.

**Fix.** Each JSON value is also matched by itself, without its escapes, through up to six wrappings. So are the journal's arrays of bytes, OTLP's base64, and a syslog message without rsyslog's `#011`. The entry's form decides that, and not its source, since collectors send JSON by every input. To treat `\t` as a word's edge would have fixed only the first case.

**Cost.** A JSON entry that does not match is gone through once more, and its escaped values are searched twice.

**Tests.** `TestWhatGrepFindsInAMessageIsFoundInItsEntry` compares with GNU grep, on generated messages in seven wrappings. `TestEscapesAreUndoneOnlyWhereTheyAreEscapes`.

**Found by** an independent tester.
