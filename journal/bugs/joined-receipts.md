# One host's receipts hid the next one's, or ended the round

Fixed.

**How it showed.** One space at the end of a stolen host's file had the next host's receipts dropped without a word, and its truncation became
"intact". One changed bit ended `rebuild --all` with an error and no summary.

**Cause.** The PEM decoder passes over what it cannot read, and a false block was an error of the whole round.

**Fix.** Each block is found by its own first and last words, and decoded by itself. A round leaves out what is false, unreadable or outside the grant, and
says so in its summary, its page and its last line. A block is judged under the cluster file that the servers show, since the investigator's may be older.
No number of copies is an error. For a single host, a false block remains one.

**Cost.** Reports gain `receipts_used` and `receipts_rejected`, and summaries `hosts_with_unused_receipts` and `unreadable_receipts`.

**Tests.** `TestOneHostsReceiptsCannotHideThoseOfTheNext`, `TestOneHostsFalseReceiptsDoNotEndARound`, `TestReceiptsThatARoundLeavesOutAreNamed` and
`TestNothingAroundABlockOfReceiptsHidesIt`.
