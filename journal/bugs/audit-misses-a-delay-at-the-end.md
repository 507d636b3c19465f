# An audit called a period intact although a full disk held the log back at its end

Fixed.

**Found by** the tester who checked the promises.

**How it showed.** A host's disk was full for 65 s. For a period that ended 35 s into that, `audit --until` said `intact` and did not name the host. A rebuild said `open`, with 4 of 38 lines.

**Cause.** The note of the delay is sealed when there is room again, after the period. An audit cannot read notes, and looked at a header's flag for one only inside the period.

**Fix.** An audit does not say `intact` while its headers give a sign that a rebuild would not. It now reads as far past the end as a rebuild does, and `recording.Signs` collects the signs.
A note from 15 s before the end on is one. The audit then rebuilds the period's last moment, and takes that verdict and its reasons.

**Cost.** A few epochs of such a host are opened, which the servers log. If the grant's dates bar them, the host is `incomplete`. An uneventful host is still audited by headers alone.

**Tests.** `TestAnAuditIsNotIntactWhereARebuildIsOpen` and `TestAnUneventfulPeriodIsAuditedByHeadersAlone` in `rebuild`. The promise check now gives `audit` an `--until` too.
