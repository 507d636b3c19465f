# A summary with an unknown host was intact

Fixed.

**How it showed.** With a named host that no server has, `summary.json` and the last line said `intact`. The exit code was 1, even if another host was damaged.

**Cause.** An unknown host was listed, and left the verdict alone.

**Fix.** It makes the verdict at least `incomplete`, and the last line counts it. Damage has its own exit code all the same.

**Cost.** None.

**Tests.** `TestASummaryWithAnUnknownHostIsNotIntact` and `TestAnUnknownHostDoesNotHideDamageInTheExitCode`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
