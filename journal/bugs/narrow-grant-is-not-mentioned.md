# An audit does not say that the grant covers only some hosts

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** Under a grant for some hosts, `audit` says `unbroken` without naming that grant. Its verdict says nothing of the other hosts.

**Shown by.** `TestAuditsUnderALateAndNarrowGrant` in `test/operator`.

**Found by** an independent tester.

**Cause.** Only `search` looked at the grant's patterns.

**What was tried.** `rebuild --all` and its `summary.html` had the same bug, and now name them. `narrow-runs.txtar` tests that.

**What is left to try.** Have `audit` say `fleet.GrantWarnings` too.
