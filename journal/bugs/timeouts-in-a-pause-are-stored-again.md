# A request without a key was stored once for each try

Fixed.

**Found by** an independent tester.

**How it showed.** A client timed out five times, and was confirmed at its sixth try. Its request was stored six times, with `dropped` findings, if the emitter was paused meanwhile or the timeout was under half a second.

**Cause.** A client that leaves at once is taken to want no answer, so its equal requests are all new. "At once" was half a second, counted from when the emitter read the request. After a pause, every client seemed to have left at once.

**Fix.** The kernel says how long a TCP client has stayed: `TCP_INFO` dates its last data and its last acknowledgment, which is its FIN. "At once" is now 80 ms.
A try that was given up, and is read only after its retry, adds nothing either. [The rules](../repeated-requests.md#without-a-key) have the three ranges.

**Cost.** A client that wants no answer, and takes between 80 and 500 ms to hang up, used to have all its equal requests stored. They are now merged while the first is unconfirmed. Both ways have a `dropped` finding.

**What cannot be told.** A Unix socket has no such times, and nor has a TCP client that ends with a reset or closes its sending side at once. If one comes and goes in a pause, each try is stored, with a finding.
A distant client's retry can be confirmed while its earlier tries are still being asked, and is then stored twice, with a finding.

**What failed.** A closed client's kernel still answers keepalives, so after a pause of 15 s an independent tester's requests seemed to have waited, and were merged. HTTP connections now have no keepalives. Their timeouts do that job.

**Test.** `TestTriesThatTimeOutInAPauseAreStoredOnce` and `TestTriesWithAShortTimeoutAreStoredOnceAndNoted`.
