# An audit does not say that the grant covers only some hosts

Fixed.

**How it showed.** Under a grant for some hosts, `audit` said `unbroken` without naming that grant, though its verdict says nothing of the other hosts. `rebuild --all` and its `summary.html` did likewise.

**Cause.** Only `search` looked at the grant's patterns.

**Fix.** All three name the patterns, by `fleet.GrantWarnings`. A first fix left out `audit`.

**Cost.** One more line on standard error under such a grant.

**Test.** `TestAuditsUnderALateAndNarrowGrant` and `narrow-runs.txtar` in `test/operator`.

**Found by** an independent tester.
