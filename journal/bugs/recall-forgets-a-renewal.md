# A restored authority took a renewal back

Fixed.

**How it showed.** Hosts were renewed after the backup, and `recall` was given the renewals. The next `enroll` of the fleet's requests printed enrollments with the old end, and a host that installed one could not write beyond it after its next start.

**Cause.** `recall` passed over every edition of a life but the first that it knew.

**Fix.** A life gets the latest end among its recalled editions.

**Cost.** None.

**Test.** `TestARecalledRenewalIsNotTakenBack` in `internal/authority`.

**Found by** someone whom this entry did not record when it was written.
