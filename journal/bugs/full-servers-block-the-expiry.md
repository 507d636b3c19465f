# Full servers that were restarted keep the expiry from freeing the disks

Fixed.

**Found by** an independent tester.

**How it showed.** The disks filled one after another, so three servers missed the last entries. Those were restarted, and one other was down. The three stayed `catching-up`, only six consented to any cut, and nothing was saved until the tenth returned. That breaks promise 48.

**Cause.** A server is ready once it has tried every stream. A try that failed for a full disk did not count, although one that was held back on a nearly full disk did.

**Fix.** Both count. The server is ready, and those streams stay unsettled, so that it denies nothing of them. That is the state which it has without the restart.

**Cost.** None was seen. `status` goes by the full disk, and does not call such a server confirmed.

**Tests.** `TestFullServersThatWereRestartedConsentToTheCutsThatMakeRoom` in `internal/server`.
