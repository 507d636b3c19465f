# A crowded relay turns away the largest batch of a host that looks like the thieves

Open.

**Kind.** Security.

**Effect.** Some dozens of stolen hosts can make a relay turn away an honest host's largest batch, until the relay has saved anything quickly. The host offers it again, or goes direct.

**What to do.** Revoke the stolen hosts.

**Breaks.** 14.

**Shown by.** `TestThievesAtAnIdleRelayLeaveAHostRoomForTheLargestBatch`.

**Evidence.** The tests of `internal/relay` showed it, and it was not tried on the programs. This page once called it a limit, but nobody else has checked the argument below.

**How it showed.** Some dozens of stolen hosts each held one large batch at the smallest relay. A host that had nothing open [got room for as large a batch](many-thieves-fill-a-relay.md) from a hundredth of a second later on. It got none
in the same instant, nor just after it had connected, nor while the relay had no quick saves.

**Cause.** A new connection was given a thief's history, or thieves would have gained by calling again.

**Fix.** The history is now [kept by key](../sharing.md), and outlasts a connection.

**What remains.** In the same instant, the thieves have done just what as many honest hosts would. While nothing is saved, they look like honest hosts behind overloaded servers. If a newcomer drove those out, none might last until a save, which
`TestHostsWithEqualBatchesKeepTheirRoomWhileSavesAreSlow` forbids. So the host has room once the relay has saved anything quickly, such as its own next small batch. Until then it offers the batch again, and goes direct if it stalls (R32).

**Test.** `TestAHostThatHasNothingOpenGetsRoomAtOnce` in `internal/relay`.

**Found by** a reviewer of the tests, who saw that the test of the earlier fix waits for 20 s.
