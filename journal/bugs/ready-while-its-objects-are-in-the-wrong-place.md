# The guide's cure for a mistyped URL deleted the only copies

Fixed.

**Found by** an independent tester.

**How it showed.** Ten servers had the same typing error in `--remote`. Once it was corrected, all were `ready` and passed `/readyz`. The guide said to delete what had gone to the wrong place at that point. None of 2,000 entries came back.

**Cause.** A missing object took a server out of the margin, and changed neither its state nor `/readyz`. The guide took it for granted that repair could replace the objects.

**Fix.** The operator is shown `catching-up` for as long as a server awaits something that it had, and `/readyz` fails. The guide has the objects copied to the right place, and deleted only after `status --wait`.

**Test.** `TestTheTableTheMarginAndReadyzAgree` in `internal/cli/operate`.
