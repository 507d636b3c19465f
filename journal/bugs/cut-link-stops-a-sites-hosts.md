# Without relays, one cut link stops the hosts of a small site

Fixed.

**How it showed.** In a cluster without relays, the link to the site of four servers was cut. A host at its other end reached six servers, and saved nothing in 100 s, while `status` from the third site showed a margin for writes. That broke promise 84.

**Cause.** Only servers' calls could go [through a third site](../detours.md).

**Fix.** A server now passes on a host's calls too. A host asks for that once it reaches nobody in a site, and has saved nothing for three seconds. It tries the servers that it reaches in turn, leaves one
through which an offer waits for over five seconds, and returns to the direct way when that works. So hosts can save whenever the servers can, and the margin of `status` holds for them.
In the tester's script the host now saves, and the margin for writes is 2.

A server of the host's own site could have used its own detour, so that any helper would do. But the third site would charge the host's bytes to that server, and a flood would delay its echoes. So such a server refuses at once.

**Cost.** A site that is down looks the same. Each direct host then makes four handshakes with each other server, at first after five seconds and later every twenty.
A detour takes two of the helper's places for hosts. Its bytes are charged to the host's key, which has about 500 KB a second before it waits in a line. None of this has been measured with a fleet.

**Test.** `TestAHostBehindACutLinkSavesWithoutRelays` and `TestLiarsInTheThirdSiteCannotKeepAHostOnASlowDetour`, in `emitter`. The first replaces a test whose far servers hung up on the host's *key*,
by whatever way it came. That played four faulty servers, and no cut link.

**Found by** an independent tester.
