# A search missed escaped text in rsyslog's files, and in JSON that is no object

Fixed.

**How it showed.** rsyslog wrote `login from#011203.0.113.66` into a followed file, and `search -w` for the address exited with 0 and no hit. So it did for `#011` within JSON, for JSON that is an array or a string, and after a stray quote.

**Found by** an independent tester.

**Cause.** Escapes were undone only if the entry began with a syslog priority, or from its first JSON object on. Quotes were counted in pairs.

**Fix.** rsyslog's escapes are undone in any text, and the result counts as one more wrapping. JSON's are undone in all that follows a quote, so a pattern may also reach across strings. A string was then known only by the character before its quote, which [caused a new miss](search-misses-strings-of-other-languages.md).

**What failed.** To take all that stands between two quotes for a string made `^` and `$` match in plain text, where grep's do not.

**Cost.** `ticket #01110.0.0.8` is now a needless hit for that address. An entry with escapes is searched once more.

**Test.** `TestWhatGrepFindsInAMessageIsFoundInItsEntry` has six more wrappings. `TestAPatternMayReachAcrossStringsAndBeginsAtNoOtherQuote`.
