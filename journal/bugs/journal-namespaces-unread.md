# Journal namespaces were never read, and nothing said so

Fixed.

**Found by** a trial with real programs, as an operator would use them.

**How it showed.** A service with `LogNamespace=` logged a record. The emitter was ready, the stream lacked the record, and the rebuild was `intact`.

**Fix.** Folders named `MACHINE.NAMESPACE` are read too, each with the numbers of its own journald.

**Test.** `TestInputsWithARealJournald/namespace`.
