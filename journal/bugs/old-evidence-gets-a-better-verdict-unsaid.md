# Evidence that was signed as `open` verified as `intact`, with no notice

Fixed. That old evidence cannot name its signer's verdict is [another bug](old-evidence-can-get-a-worse-verdict.md).

**Found by** an independent tester.

**How it showed.** New servers cut a cleanly stopped life whole, and 77ee9e86 called a later window `open`. Both new verifiers called that evidence `intact`, which is right, but did not say that its signer may have seen something else.

**Cause.** They took it that no change of the rules had made a verdict better. But 77ee9e86 does not read [how a cut says that its life ended](whole-cut-makes-a-killed-host-intact.md).

**Fix.** Evidence that has no verdict, and has such a cut of a cleanly stopped life, gets the notice even if it is `intact`. The notice now says "a better or a worse verdict".

**Test.** `TestEarlierEvidenceSaysIfItsSignerMayHaveSeenAWorseVerdict`.
