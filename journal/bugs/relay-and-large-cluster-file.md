# A relay could not pass on a large cluster file

Fixed.

**How it showed.** With a file of 1.5 MiB or more, a relay hung up on the hosts that lacked it, again at each call.

**Cause.** A relay hangs up on a host that leaves 1 MiB unread, and that limit was set before the Welcome, which has the file.

**Fix.** The Welcome waits for the host, for up to a minute, and the limit begins after it. A host that is hung up on over a new file in mid-session gets that file when it calls again.

**Cost.** A change of such a file still ends the hosts' connections once.

**Test.** `TestARelayShowsAHostAClusterFileOfAnySize` and `TestARelayPassesOnALargeClusterFile`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
