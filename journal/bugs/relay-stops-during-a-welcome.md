# A relay that stops while it welcomes a host hangs up without a word

Fixed.

**How it showed.** `TestARelayThatIsStoppedSendsItsHostsAway` failed once in CI, under the race detector: the host read the end of the connection where it expected `Leave`. A real host would take that for a broken connection and call another relay, so no entry is lost.

**Cause.** A session drops every message until it has noted that its Welcome is sent. The host can have read the Welcome before that. A relay that stopped in between sent its one `Leave` into that gap.

**Fix.** While it leaves, the relay tells each host as soon as that has been welcomed, and does not end early before all are told. The bound of two seconds stands.

**Test.** `TestARelayThatIsStoppedWhileItWelcomesAHostSendsItAway`, on a fake clock, with writes that return late. Without the fix it fails every time, with the same error.

**Found by** CI.
