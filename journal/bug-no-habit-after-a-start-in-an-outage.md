# A steady input of a run that began in an outage is refused in the next one

Open. No test shows it yet.

**Found by** a tester who attacked the last fixes before efb34bfc.

**How it shows.** An emitter with four inputs starts while its link is down, and gets 176 datagrams of 4 KiB a second for 220 s. Two seconds after that backlog is saved, the link is cut for 75 s. It refuses and counts 3,795 datagrams,
where d237626 refuses none. After 20 s of saving at the start it refuses none either. Each was one run of real processes.

**Cause,** by reading. Since [the fix for narrow links](bug-flood-on-a-narrow-link.md), no habit is learned while a backlog is saved, so this input never gets one. No fix has been tried.
