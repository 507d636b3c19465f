# What exit code 0 of a search claims

**Part.** Rebuilding.

**Subject.** The defaults of `search` that only a sentence in the guide had guarded.

**Status.** Stands.

A review listed the places at which the guide said "read this even if the exit code is 0". Each was changed, or is safe for the reason given here.

| Default | Decision |
|---|---|
| A `--source` that fits nothing | [It is a blind spot](bugs/mistyped-source-proves-absence.md), with exit code 5. A `--hosts` that fits nothing was refused already. |
| A domain needed `-i` | A pattern that is a domain, or a URL or a mail address with one, is now found in any case. That also takes in names such as `svc.exe`, which Windows writes in any case too. The index has its keys in lower case, so it still serves them. |
| Hours that an index has skipped | They keep exit code 0, or no search with an index could ever have it. The user has named the indexer, and the last line says how many hours rest on its word. |
| A stop, a late start or an input that was unreadable for a while | These keep exit code 0. It claims that nothing sealed matches and that nothing is known to be lost, and both are true. Files and senders keep their lines meanwhile, the search reads that backlog, and what an input did lose gives 5. With 5 for every restart, no search of a fleet would have 0. The last line counts the hosts that have no blind spot. |
| A host that has never written | Nothing that an investigator can ask knows of it, since only the offline authority has the list of enrollments. The last line counts the hosts that the verdict is about, and `--inventory` adds the rest. |
