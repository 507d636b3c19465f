# One junk request took `enroll` to 863 MiB

Fixed.

**Found by** `FuzzParseRequests`, and an independent tester on the program.

**How it showed.** A request of 32 MiB had one field, whose name was not UTF-8. `FuzzParseRequests` failed on such inputs too. That breaks promise 45.

**Cause.** Only the file had a bound. The decoder copied the name, replaced each bad byte with three, and quoted it in an error.

**Fix.** A request of more than 4 KiB, or one that is not UTF-8, is refused before it is decoded.

**Cost.** None.

**Test.** The seeds of `FuzzParseRequests` in `internal/cli/command`.
