# A holder that is often paused waits for longer than a rebuild does

Open where liars answer the rebuild and not the holders. It is fixed while fewer than seven servers answer the rebuild.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** While three servers are down, and liars answer a rebuild but not their peers, a holder that is paused again and again gives its key shares too late. The rebuild may call saved entries unavailable.

**What to do.** Give `--patience 40s`.

**Shown by.** `TestARebuildOutwaitsHoldersThatAskForNews`.

**How it showed.** Three servers were down, one liar was silent, and three of the four holders were stopped for up to 1.5 s at a time. Most rebuilds of 1,500 entries took 12 to 20 s, but 5 of 20 had nothing after 30 s.
Others took 192 s, and one, in which the holders also stood still for 3.5 s, gave 1,400 entries and said `incomplete`. With `--patience 40s`, 20 of 20 were whole within 34 s. Release 73d2b7d9 had nothing after 60 s in 20 of 20.

**Cause.** After a pause a server asks its peers for revocations (R28), and with four away each round takes all its 3 s. A question waits for one round, and each key share for up to three more. A rebuild gives up after 10 s.

**Fix.** The server's longest wait is now one constant, `wire.LongestWaitForNews`. While fewer than seven servers have given statements, a question for key shares gets that on top of the patience, for as long as [the run's account](../one-account-for-waiting.md) lasts.

**What is left to try.** Give that time whoever has answered. Liars could then take 44 s over one unsaved batch beside seven honest servers, where a test allows them 25.

**What was considered.** Fewer or shorter rounds make it easier for a revoked investigator to get a key share from a paused server. The server could instead tell the rebuild that it is waiting, but so could a liar.
Or the three rounds could be counted for each grant, and not for each key share. That would give a revoked investigator little that questions in a row do not.
But a question for one epoch would still wait for three rounds and the pauses in them, which is over 10 s, so it was not built.

**Found by** an attack on the rebuild's rules for waiting, with real processes.
