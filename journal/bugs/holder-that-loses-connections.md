# A rebuild can give up on a holder that loses its connections

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** With only four holders beside three liars, a rebuild can miss entries if one holder loses two connections, or all four lose their first. It then lacks the word of seven servers. Run it again.

**Shown by.** An earlier form of `TestFourHoldersSufficeInAnyCompany`. It has no marked test yet.

**How it shows.** Three of 3,000 random mixtures of servers did so, also at 73d2b7d9. The test now leaves out such mixtures.

**Found by** an attack on the rebuild's waits.
