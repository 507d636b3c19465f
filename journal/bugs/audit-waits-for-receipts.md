# An audit from a life's start read on to the end of the run

Fixed.

**Found by** a tester who attacked the fix for [a fast clock before the first receipts](fast-clock-before-the-first-receipts.md), which had caused it.

**How it showed.** An honest host runs on, and is purged from a much later epoch on. An audit of its first five minutes was `damaged`, while a rebuild of them was `intact`.
Separate programs showed the same for its first 192 s. Without a purge the verdict was right, but the audit read all the headers of the run.

**Cause.** Since a life's start stood in for receipts, a period that ended over 190 s after it waited for later ones. An audit reads only headers, so it never saw any.

**Fix.** An audit does not wait for receipts. As before, it has a rebuild judge the end of its period if the headers give a sign.

**Cost.** None is known.

**Test.** `TestAnAuditOfALifesFirstMinutesEndsWithThem` in `rebuild`.
