# What the fixes have cost

Each bug's file has the cost of its own fix. This is the sum, as far as it has been measured: `workloads/peak.json` on 32 cores that ran nothing else,
three runs of each commit, in turn. No run had a violation.

| | 258f806 | ad4a34a |
|---|---|---|
| The servers' processor time | 264 to 287 s | 303 to 324 s |
| Entries rebuilt in a second | 1.85M to 1.91M | 0.75M to 0.94M |
| p99 to saved | 160 to 389 ms | 102 to 107 ms |

Why the rebuild takes twice as long has not been traced. The commits after ad4a34a are not in these figures.

The formats of the wire, the index, cuts, enrollments, the spool and the evidence have all changed since 258f806, so a cluster's servers, relays and hosts must be upgraded together.
