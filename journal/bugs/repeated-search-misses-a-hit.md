# A repeated search exited with 0 over a match that was saved before it began

Fixed.

**How it showed.** A search with `--out` and no `--until` ran while a host was stopped. The host started and saved a match. The same command then exited with 0 and no hit. Neither the page nor `merge-searches` said that the result was an old one.

**Cause.** A result was final although its window had no end. By reading, a result also outlived a purge, and an `intact` one stood in for a new attempt that had too few servers.

**Fix.** A result is kept only after an audit of the host's present headers. That must show the same purges and, for a stopped host, the same ends of its lives. Running hosts are searched again if a finished search without `--until` is repeated. An interrupted one keeps the window of its first run. The page and `merge-searches` count the kept hosts.

**Cost.** Resuming asks one question for each kept host. To read on from where a result had ended would be cheaper than to search again, but two reports would have to be joined into one verdict. That was not built.

**Tests.** `TestARepeatedSearchFindsWhatWasSavedSince` and `TestAnEarlierResultIsKeptOnlyWhileItIsTrue`.

**Found by** an independent tester.
