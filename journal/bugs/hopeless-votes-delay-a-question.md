# A thief's hopeless votes delayed the question about a lost echo

Fixed.

**How it showed.** On an idle cluster, a stolen host could delay another host's save by up to 3 s, if an echo of that save was lost. The question came after 2.9 s in place of 0.67.

**Cause.** A server asks about only a few votes while none is being decided, and the thief's used those up.

**Fix.** Ten times a second, a server also asks about its newest late vote (c989278b). That was not enough, since a thief could put votes behind the host's too. Lives now take turns at those questions.

**What remains.** Each stolen life can delay the question by 0.1 s, up to the same 3 s.

**Tests.** `TestHopelessVotesDoNotDelayTheQuestionAboutALostEcho`.

**Found by** an attack on the bound for questions.
