# One start with an old cluster file can block a host

Open.

**Kind.** Writes can stop.

**Effect.** A server that got new keys without its old ones cannot sign for the first epoch of a host that starts with the earlier cluster file. Everything later waits behind that epoch. With four such servers the host saves nothing until it gets new keys, although `emit` says that its next start will.

**Breaks.** 6, 8, 36 and 40.

**Shown by.** `TestAStartWithAnOldClusterFileNeedsNoKeyThatAServerHasLost`.

**Cause.** A run opens its first epoch before it has heard any server, so the key shares are wrapped to the keys of the file that it was given. The checkpoint's key is erased before
it is sent (R6), so it cannot be signed again with other wrappings. A server must not sign for a key share that it cannot open.

**What a fix needs.** Nothing was built. Asking for the newest file before the first epoch would mend only a start with a server in reach, and would make each start in an outage wait.
To stop the host after four refusals would let three liars and one such server close its inputs. A whole fix has to let a life pass over an epoch that cannot be saved, which changes the protocol.

**Found by** an independent tester.
