# A finding does not say which log it is about, if the names are not in ASCII

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** A finding's `source` has `?` for each letter beyond ASCII, and only the ends of a name of over 200 bytes. So two logs can look alike there. The entries' sources are right.

**Shown by.** `TestTwoLogsHaveTwoNamesInFindings` in `internal/protocol/chain`.

**Cause.** The format allows only printable ASCII in a note, and `SourceName` replaces the rest.

**What is left to try.** Escapes would fit the format. They were not put in, since verdicts match these names across runs, and an upgrade would rename an input between two of those.

**Found by** an independent tester, by reading.
