# A long run missed a lost tail that only distant servers held

Fixed.

**How it showed.** Seven near servers had lost a host, and the three that held it were 240 ms away. A rebuild of that host alone heard their signed ends. A run of 200 hosts, one at a time,
had used up its [allowance for such waits](wait-for-signed-ends.md) before it got there, and went by the seven. So it could say `intact` of a stream whose tail was lost, against promise 19. That takes more than three faults.

**Cause.** The run paid a round trip at every host to learn that the distant servers had nothing to add. They looked just like liars who are a little late, and were given up like them.

**Fix.** A server whose statements are no longer waited for is asked once where all its streams end, with the question that `hosts` uses. The run then waits for it only at a host of which that list claims more than four others do.
To show the very position that was listed, signed by the host, is held against nobody. A claim that is not backed counts against that server alone, so liars cannot use up an honest server's allowance.
The list is renewed after 1,000 s, and for a round's second try.

**Cost.** Each liar can take 5 s with his list and 2.5 s with false claims, and again at each renewal. The common allowance went from 20 s to 10 s to make up for some of that.
A liar who really holds a signed end that the others lack can take 0.35 s to show it, at each such host. A slow server sends one list of all its streams, which the run keeps in memory.

**Limits.** What reaches a distant server after its list was made is not heard of until the renewal, and that was sealed after the run began. A list that takes over 5 s counts only once it has come. `--patience` scales these times.
A thief can leave badly signed last batches on an honest server, which it lists and cannot back. With ten stolen hosts or more he could so [use up its allowance](thief-uses-up-a-distant-server.md), which has a fix of its own.

**Tests.** `TestALongRunHearsTheSignedEndsOfDistantServers`, `TestALongRunHearsTheSignedEndOfEveryHostThatIsLost`, `TestLiarsCannotKeepADistantServersSignedEndFromBeingHeard` and
`TestASignedEndShortOfItsClaimDoesNotExcuseTheWait` in `internal/investigate/gather`.

**Found by** a reviewer of the fix for the wait for signed ends.
