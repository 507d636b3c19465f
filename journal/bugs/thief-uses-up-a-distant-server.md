# A thief with many hosts could keep a distant server's signed end from being heard

Fixed.

**Found by** the developer who fixed [long runs](long-run-misses-a-lost-tail.md).

**How it showed.** A thief leaves a badly signed last batch of each of about ten hosts on honest, distant servers. They list those ends and cannot back them, so a long run stopped waiting for them.
If the seven near servers had lost a later host's tail, the run then missed the signed end that shows it, and could say `intact`. That takes more than three faults. A rebuild of that host alone heard it.

**Cause.** Each end that is listed and not backed counts against its server's 2.5 s, and the server was then given up. Without that bound, liars could take a round trip at every host.

**Fix.** Such a server is no longer given up. The run asks all servers for their lists, and then asks that one, all at once, for each of its ends that fewer than seven list. It keeps what is signed of the answers,
and uses that when it comes to those hosts. So it has no false claim left to wait for, and it also hears what a stolen host had signed below the thief's batch.

**Cost.** A liar who uses up his allowance can take 5 s more, and again at each renewal of his list. The run then holds the lists of all ten servers, and a checkpoint and a few headers for each disputed end.

**Tests.** `TestAThiefCannotKeepADistantServersSignedEndFromBeingHeard`, `TestTheSignedEndBelowAThiefsBatchIsHeardInALongRun`, `TestADistantServerIsNotAskedToProveWhatTheOthersHold` and
`TestLiarsWhoNeverProveTheirListsDelayARunByABoundedTime` in `internal/investigate/gather`.

**Later.** Ends that were not shown in those 5 s went unheard, which was [a bug of its own](fleet-run-misses-a-disputed-tail.md).
