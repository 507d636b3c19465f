# A finding did not say which log it was about, if the names were not in ASCII

Fixed.

**How it showed.** A finding's `source` had `?` for each letter beyond ASCII, and only the ends of a name of over 200 bytes. So two logs could look alike there. The entries' sources were right.

**Cause.** The format allows only printable ASCII in a note, and `SourceName` replaced the rest.

**Fix.** It escapes the rest, as in `\u0432`, and puts a checksum of the whole into the middle of a long name. The format is unchanged.

**Option that lost.** A report could match the old name with the new one through the old mangling. But two logs can have one old name, so that would be a guess.

**Cost.** A window that spans the upgrade lists such an input under both names, each as `interrupted`. That window has the emitter's stop too, and no verdict depends on the names.

**Test.** `TestTwoLogsHaveTwoNamesInFindings`.

**Found by** an independent tester, by reading.
