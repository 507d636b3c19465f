# Old evidence can get a worse verdict than its signer saw

Limit. [The limits](../../docs/limits.md#what-cannot-be-told-apart) state it, and its test demands the answer that is true of both histories.

**Effect.** Evidence of an earlier release that was wrongly `intact`, as after the whole cut of a killed host, now verifies as `open` or worse. `verify` says that its signer may have seen another verdict, but cannot say which.

**Shown by.** `TestEarlierEvidenceClaimsNoVerdictOfItsSigner`.

**Found by** an independent tester.

**Cause.** The [corrected rules](whole-cut-makes-a-killed-host-intact.md) apply to old evidence too, on purpose, and evidence did not record its verdict.

**What is left to try.** A second set of rules, for the evidence of 93b3c97c. It would not serve 77ee9e86 as well. Take a killed host that is cut whole, and a window after the cut. 93b3c97c showed its signer `intact`, and 77ee9e86 `open`. Both write the same bytes, so no verifier can give each the verdict that it saw.
To give `intact` would also break promise 19. A second set of rules could say what 93b3c97c would have shown, but each verifier would have to keep every mistake for ever.

**Fix.** The last record now has the signer's verdict, and both verifiers report it if theirs differs. If there is none and the verdict is not `intact`, they say that the signer may have seen another. So they do [in one case of `intact`](old-evidence-gets-a-better-verdict-unsaid.md). Earlier releases refuse the new evidence.

**Test.** `TestEvidenceSaysIfItsSignerMayHaveSeenAnotherVerdict`.

**An independent tester checked the argument,** by reading. It is no proof. It needs 77ee9e86 to count as a release, and for the evidence of 93b3c97c a second set of rules would do.
