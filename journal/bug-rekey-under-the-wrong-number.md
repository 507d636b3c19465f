# `rekey` takes one server's request under another's number

Open.

**How it shows.** `rekey 4` with the request of server 3 exits with 0. By reading, publishing that stops server 4, and leaves the stolen keys of server 3 in force.

**Cause.** A request does not say which keys it replaces.

**What is left to try.** No fix has been built yet. `keygen --rekey` should put the old key into the request, and `rekey` should go by that.

**Test.** `TestRekeyRefusesARequestUnderAnotherServersNumber`. Expected to fail.
