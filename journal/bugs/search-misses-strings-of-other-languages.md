# A search missed escaped text after Ruby's `=>`

Fixed.

**Found by** an independent tester.

**How it showed.** Rails logs `Parameters: {"payload"=>"..."}`. A search for a word after an escaped newline in that string, for a nested path, or for `^mallory$` exited with 0 and no hit. 77ee9e86 found all three.

**Cause.** [An earlier fix](search-misses-escapes-in-other-forms.md) knew a string only by a list of the characters that may come before its quote.

**Fix.** Whatever follows a quote and has an escape is unwrapped. For `^` and `$`, a string is known by that list, which has gained `>`, or by counting quotes from the start of the JSON, as before.
To add `>` alone would have left `Some("x")` and `{"key" "x"}` out.

**What failed.** To unwrap everything for `^` and `$` too gave hits in plain text that grep does not give.

**Test.** `TestAStringIsUnwrappedWhateverComesBeforeIt`.
