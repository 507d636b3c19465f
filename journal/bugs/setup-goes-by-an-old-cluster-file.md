# `setup host` judged a registrar by an old cluster file

Fixed.

**Found by** an independent tester.

**How it showed.** A host had a file from before its registrar was revoked. `setup host` exited with 0 although ten servers put it off, and it never saved, against promise 124. With a file from before a renewal and no server in reach, a sound enrollment was refused.

**Cause.** A server shows its file only to a host that it lets in, and `setup host` took its refusal for no answer.

**Fix.** Four such refusals show that the registrar is not in force. An end date in the host's file counts only once four servers have shown theirs. The refusal is known by the start of its text, since hosts of earlier releases cannot read a new code. To fail on every refusal would have stopped a setup while servers start.

**Test.** `setup-cannot-save.txtar` in `test/operator`, and `TestOnlyFourServersShowThatARegistrarWasNotRenewed`.
