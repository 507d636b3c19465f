# A misspelt revocation or stop of a registrar's host succeeded

Fixed.

**Found by** an independent tester.

**How it showed.** `revoke host web-01` was given for `web-1`, and `stop wbe-2/1` for `web-2/1`. Every command exited with 0, and both hosts went on saving. That defeats promise 35.

**Cause.** The authority does not know a registrar's hosts, so `revoke` skipped its check for them. `stop` had none.

**Fix.** `stop` refuses a life that is neither in the register nor under a registrar. For a registrar's names, `publish` and `expire publish` ask the servers afterwards. They name each new order of which fewer than four have a life, and exit with 4. The order still goes out first, so that no thief gains time.

An operator's grant covers no host, so no existing question would do. The new one, `AskBegun`, tells such a caller only whether a name that the authority has signed an order for has ever written.

`stop` also refuses to overwrite a file that has orders for other lives, since that may be their only copy.

**Cost.** Revoking a registrar's host that is enrolled and has never written exits with 4 too, since no server can tell it from a slip. The script that showed [another bug](join-takes-back-a-renewal.md) did just that, so its host now writes first.
If fewer than seven servers answer the question, as before their upgrade, the commands only say that the spelling is unchecked.

**Test.** `misspelt-orders.txtar` in `test/operator`.
