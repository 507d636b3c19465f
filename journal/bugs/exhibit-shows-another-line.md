# An exhibit showed another text than its list had

Fixed.

**How it showed.** A line that `salvage` had read from a clone's spool was given to `exhibit --lines`. That exited with 0, and the file held the true host's line of the same number, which the investigator had never seen.

**Cause.** Only the member `message` was compared. `salvage` and `rebuild --apart` write `claimed_message`. By reading, bytes that are not UTF-8 were not compared either.

**Fix.** Every member that gives a text is compared with the proven entry, those in base64 too.

**Tests.** `TestEveryMemberThatGivesATextIsCompared`.

**Found by** an independent tester.
