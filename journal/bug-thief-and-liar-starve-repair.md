# One stolen host and one liar starve repair, and keep a server unready

Open.

**How it shows.** A thief leaves 64 epochs of badly signed batches that claim many entries. One liar claims them too, and answers their fetches late and
at too great a length. On an empty disk, an honest host's 640 epochs were back after 60 s instead of 2, and the server was not ready after 73 s instead of 5.
Nothing is lost, and the server stays out of the margin.

**Cause.** Each go at such an epoch reserves the largest room, of which there are about eight, first come first served. The liar's cut answers earn further goes, and
the server is not ready until the thief's stream has been tried.

**What was tried.** Letting one stream hold only one large reservation ended the starving in a trial, but not the unreadiness. It is not built, and would slow the refill of a single loud host.
The rest needs a server's statements and consents to go by each stream alone once six peers are heard.

**Test.** `TestOneThiefAndOneLiarCannotStarveRepair`, which is expected to fail.
