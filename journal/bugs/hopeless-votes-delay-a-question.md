# A thief's hopeless votes delay the question about a lost echo

Open.

**Kind.** Writes can stop.

**Effect.** On an idle cluster, a stolen host can delay another host's save by up to 3 s, if an echo of that save was lost.

**Shown by.** An attack on the servers' questions. It has no marked test yet.

**How it shows.** The question came after 2.9 s in place of 0.67, since a server sends only a few while no vote is being decided.

**Found by** an attack on the bound for questions.
