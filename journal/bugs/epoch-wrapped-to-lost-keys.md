# An epoch that was sealed to lost server keys blocked its host

Fixed.

**Found by** an independent tester.

**How it showed.** A server that got new keys without its old ones could not sign for an epoch that a host had sealed before it could hear of that. Everything later waited behind that epoch.
With four such servers, as after the loss of the large site, no host saved anything until it got new keys. That broke promises 6, 8, 36 and 40.

**Cause.** A checkpoint's key is erased before it is sent (R6), so it cannot be signed again with other wrappings. And a server signed only for a key share that it could open.

**Fix.** R52: such a server votes once four peers vouch for a record, and signs a weak receipt unless it has met seven that have their keys. [The decision](../lost-keys.md) has the argument and the options.
A start also asks its relays or the servers for a newer cluster file before its first epoch, which costs two to ten handshakes, and up to two seconds if all calls hang.

**Cost.** A server without the key asks its peers about each such record, one after another for each host. Entries that are sealed to four lost keys are stored, and never called saved.

**What cannot be mended.** With four lost keys no rule can save those entries. The spool, the host's memory and the three honest servers that are left beside three liars open three key shares, and a thief with three servers has as much (P3, P4).
With seven lost keys they can be neither opened nor told from a thief's, so the host needs a new life.

**Test.** `TestWhatIsSealedInAnOutageNeedsNoKeyThatAServerHasLost` and `lost_keys_test.go` in `emitter`, `keyless_test.go` in `internal/server`, `TestNoClientIsConfirmedForWeaklyStoredEntries` in `test`, and the script `lost-server-keys.txtar`.
