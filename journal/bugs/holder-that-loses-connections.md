# A rebuild could give up on a holder that lost its connections

Fixed.

**How it showed.** With only four holders beside three liars, 5 of 4,000 random mixtures of servers lacked entries. Release 73d2b7d9 did so too. The rebuild lacked the word of seven servers, and so was `incomplete`.

**Cause.** One failed try for a statement was enough to pass for down.

- If all four holders lost their first connection, nobody named the life, and the rebuild ended.
- A holder without a statement gives no listing, and a server without a listing got only one try for its shares.
- A registrar's life must be named by four servers, so there one lost connection cost the whole life. We found this case by reading.

**Fix.** A try that fails within a tenth of the patience may have been a lost connection, and is owed two more. A rebuild waits for those if it lacks seven statements and four servers are owed one, or if an enrollment is undecided.
Such a try for shares is repeated too. All of 12,000 mixtures are now whole.

**Cost.** While four servers are down, a host's statements take 0.1 s longer, or 2 s among thousands side by side. With three down nothing changes, unless a liar also invents an enrollment.

**What was considered.** To treat such a server as not yet heard everywhere would be simpler. But every rebuild with one server down would then wait for that one's signed end.

**Tests.** In `internal/investigate/gather`: `TestFourHoldersThatAllLoseTheirFirstConnectionsLoseNothing`, `TestAHolderThatLosesAConnectionAtTwoStepsLosesNothing` and `TestAHolderThatLosesAConnectionCostsARegistrarsLifeNothing`.
`TestFourHoldersSufficeInAnyCompany` lets each holder lose a connection at every step.

**Found by** an attack on the rebuild's waits.
