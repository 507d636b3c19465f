# A search dropped a host of the inventory, and exited with 0

Fixed.

**How it showed.** A host of the inventory had never written. Three servers were down, and a fourth was paused for 15 seconds during a search with `--since` alone. The search did not name that host at all.

**Cause.** The first rebuild was `incomplete`. The second, beyond the window, heard seven servers and returned `ErrUnknownHost`. The round passed over that error, and the report was made from whichever results there were.

**Fix.** That error is a blind spot after either rebuild. The report is now made from the list of hosts, and a host without a result is an error.

**Tests.** `TestAHostThatIsUnknownOnlyAtTheSecondQuestionHasAResult`.

**Found by** an independent tester.
