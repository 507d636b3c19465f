# Without relays, one cut link stops the hosts of a small site

Open.

**Kind.** Writes can stop.

**Effect.** In a cluster without relays, a cut link to the site of four servers stops the writes of the hosts at its other end, while `status` from the third site shows a full margin. Their entries wait in the spool.

**Breaks.** 84.

**Shown by.** `TestAHostBehindACutLinkSavesWithoutRelays`.

**Found by** an independent tester.

**Evidence.** It was shown on the programs, twice. A host reached six servers, and saved nothing in 100 s. With four relays in each site, all hosts went on within 24 s.

**Cause.** Only servers' calls can go through a third site.

**What is left to try.** Let a host that reaches under seven servers call through a third site too. No fix has been tried.
