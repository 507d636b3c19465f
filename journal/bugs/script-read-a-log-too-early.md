# A script read a server's log before the server had written it

Fixed.

**Found by** `TestScripts`, which failed once in `status.txtar`.

**How it showed.** The script started a server that had lost its keys, and found no warning in its log. The log was empty.

**Cause.** The lab's start returns once the port is open. A server's messages go through a queue, so on a busy machine none may be written by then.

**Fix.** The script waits for the line `listening`, which comes after the warning. Its check is unchanged.

**Test.** `status.txtar` in `test/operator`.
