# A listener on `0.0.0.0` took IPv6 too, and one that was given by name changed its own

Fixed.

**Kind.** Security.

**Effect.** Entries came past a firewall that had rules only for IPv4. `--input-rate` refused the spelling that had opened the listener. When a name got a new address, the same flags gave `lost`, `not-configured` and a failing `/readyz`.

**Breaks.** 73.

**Shown by.** `TestAListenerIsOpenedAndNamedAsItWasTyped`, and the case `spelling` of `TestWhatIsSealedIsWhatWasPosted`.

**Found by** an independent tester.

**Cause.** An input was opened and named by what package net made of its address.

**Fix.** It is opened and named as it was typed. A spool that has it under the resolved address moves that entry to the new name, so the upgrade gives no finding. A request's key is bound to that name, so the first keyed request of such a run gets a `dropped` note.
