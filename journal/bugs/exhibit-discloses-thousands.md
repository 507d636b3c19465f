# By default an exhibit disclosed thousands of entries that nobody had named

Fixed.

**How it showed.** A line that was sealed in a backlog shares its batch with thousands of others. `exhibit` listed them, and wrote the file.

**Cause.** `--max-extra` had no default.

**Fix.** It is 1,000 by default. A lower limit would refuse an ordinary list of a few hundred hits, each of which has a few neighbours. A batch still opens whole, and all its entries are listed.

**Tests.** `TestFromASearchToAnExhibitThatIsCheckedOffline`.

**Found by** a review.
