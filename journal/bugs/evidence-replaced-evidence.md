# A repeated rebuild replaced the only evidence

Fixed.

**Found by** an independent tester.

**How it showed.** Evidence was made before a purge, as the runbook says. The same command after the purge replaced it with evidence of nothing, and did not say so.

**Cause.** Each result was renamed over any file of its name.

**Fix.** `rebuild --evidence` and `exhibit` rename an earlier file to `FILE.earlier-N`, and say so. Refusing would have broken scripts that repeat an incomplete rebuild.

The script that showed the bug looks for the old evidence under its old name, so it cannot pass with this fix. The test verifies the file that was set aside.

**Cost.** A script that repeats the command has to remove those files.

**Test.** `repeated-rebuilds.txtar` in `test/operator`.
