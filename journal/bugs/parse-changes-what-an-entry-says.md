# `--parse` called a success a failure, hid the text that was found, and hung on one line

Fixed.

**Found by** three independent testers.

**How it showed.** In auditd's usual format, `auditctl -e 0` was shown with `result=fail`. A firewall's message was shown as `fw-1 flow: `, without its structured data. A program's `auid=33` took the place of the kernel's.
One line with `msg=` 65,536 times kept `--order event` from writing anything for minutes.

**Cause.** The text showed the parsed message in place of the entry, and the claims had only what the libraries' maps hold. go-libaudit does not know the byte 0x1D before auditd's names,
calls every result that it does not know `fail`, lets later fields overwrite earlier ones, and reads all of the rest again at each `msg=`.

**Fix.** A line of text always ends with the sealed entry, and a decoded message stands before it in quotes. Audit records are read in one pass of our own, which copies all that it does not decode, and only the library's tables are used.
No field replaces another in any format. `result` is given only where all that the record says of it agrees. An OTLP record with a member that has no place, or with two for one place, has all of itself as its message.

**Cost.** About 250 more lines. An audit record's message is in the record's order, and no longer sorted. Its `fields` also have `res`, `key`, `subj`, auditd's names and values such as `?`.

**Wrong guesses.** The reports proposed to cut the line at 0x1D, and to decode no long record. That mends the three cases, and leaves the dropped words and the overwritten fields. A file's name can also have `#035` in it, so only a reader that knows the quotes can cut there.

**Tests.** `TestAnAuditRecordKeepsItsResultAndAllItsWords`, `TestAClaimHasEveryWordOfItsEntry`, `TestNoLongEntryHoldsUpItsReader` and `TestParsedTextEndsWithTheSealedEntry`.
