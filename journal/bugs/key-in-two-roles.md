# A key with two roles could stop all writes

Fixed.

**How it showed.** A server's or a relay's link key was also enrolled as a host's. By calling in the two roles by turns, its holder filled a server's room for callers, and honest peers and hosts were turned away.

**Cause.** Accounts were kept by key, and a call in another role replaced the account. So each call began a new one, and the fair shares, which go by account, meant nothing.

**Fix.** Accounts are kept by role and key. Such a key has two accounts, as two keys would. The authority still signs such an enrollment.

**Cost.** None.

**Test.** `TestALiarThatIsAlsoEnrolledAsAHostCannotKeepPeersOut` and `TestARelayThatIsAlsoEnrolledAsAHostCannotKeepHostsOut`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
