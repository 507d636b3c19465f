# The runbook for a restored authority recalled only some of the forgotten lives

Fixed.

**How it showed.** Two hosts were enrolled after the backup, and the whole fleet was revoked. The operator restored the authority, followed the runbook, and repeated the guide's step that enrolls all requests.
Both revoked hosts were enrolled again, with their stolen keys and under their old numbers, and could write.

**Cause.** The runbook's commands asked the servers with the guide's investigator, whose grant covers only `web-*`, and `hosts --enrollments` listed that part as if it were all.
They also left out the files that `enroll` had written, which alone show a life that has never written. `recall` then took the authority for whole. No test followed that section.

**Fix.** `hosts --enrollments` refuses a grant that does not cover all hosts. The runbook makes such a grant, and gives `recall` the guide's folder of enrollments too.

**Cost.** Two more steps in the runbook.

**Test.** `TestTheRunbookRecallsEveryForgottenLife` in `test/operator`.

**Found by** someone whom this entry did not record when it was written.
