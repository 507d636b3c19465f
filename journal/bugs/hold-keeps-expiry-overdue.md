# A hold with `--since` keeps the alert for overdue expiry on

Fixed.

**Found by** an independent tester.

**How it showed.** Just after a good expiry, `lives_overdue` was 1 on all ten servers, and no expiry ended it. A real lapse would have hidden behind that.

**Cause.** The authority cuts only up to its last sighting before a hold begins, and spares a life that begins before the first sighting after it ends. A server counted up to the hold's own times.

**Fix.** For this count, a hold reaches ten days further on either side, which is the time that the alert already allows between two sightings.

**Cost.** A lapse that concerns only those days of a held host raises no alert.

**Tests.** `TestWhatLiesJustBesideAHoldIsNotOverdue` in `internal/server`.
