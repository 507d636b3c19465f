# A server waited for a host that had nothing to resend

Fixed.

**How it showed.** An empty disk lacked a million old entries of a host that was writing. Repair began only after 7.5 s.

**Cause.** A stream was left to its host whenever that host was connected.

**Fix.** Streams are left to their hosts only while hosts are seen to resend, or to be turning up (`internal/protocol/catchup/hosts.go`).

**Cost.** None. A stolen host can still seem busy, and so put off repair by a bounded time, as the known issues say.

**Test.** `TestAServerDoesNotWaitForAHostThatHasNothingToResend`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
