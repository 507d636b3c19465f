# `rekey` takes one server's request under another's number

Fixed.

**How it showed.** `rekey 4` with the request of server 3 exited with 0. Publishing that would have stopped server 4, and left the stolen keys of server 3 in force.

**Cause.** A request did not say whose keys it replaces.

**Fix.** `keygen --rekey` puts the folder's oldest key into the request, and `rekey` refuses a request whose oldest key the cluster file lists for another server. The oldest is used
since `keygen --rekey` may be run twice before the authority sees anything. A server that has lost all its keys has nothing to show, and there the number is the operator's word.

**Cost.** A request has one more field, `first_link`.

**Test.** `TestRekeyRefusesARequestUnderAnotherServersNumber` in `test`.

**Found by** someone whom this entry did not record when it was written.
