# Reading a life that has been cut

**Part.** Keeping.

**Subject.** How a rebuild comes to have a cut, and what it does with it.

**Status.** Stands.

**The problem.** A rebuild used to accept a floor that four servers attested, and then checked it against two times: the host's
claim and the receipts. That took three flags for each life, a read to the end of the life for receipts, and a successor for every
checkpoint without any. It still had a case that no verifier could decide, and with many wipes after an expiry the simulator had a
thief's entry come back as valid. With signed cuts (R33) the question is only how a rebuild comes to have the cut, and what it does with it.

## How the cut gets there

| Option | Why it lost, or won |
|---|---|
| Only from statements, asked for again when something is missing | That is what floors did. It needs a guess at whether a hole may be expiry, and a bound on the asking that liars can use up. |
| From any answer | **Chosen.** An honest server shows the cut before it leaves anything out. So the cut is at hand before the hole is, and nothing is asked twice. |

Statements carry the whole cut, and not its hash. A bundle therefore includes the cuts that its statements name by construction, and
there is no check for it. A cut that came in another answer has a record of its own.

A forged cut in a statement spoils nothing else in it, but ends the checking of that statement's cuts. Otherwise a liar could have 4,096
signatures checked for every host.

## Whether a window of time has lost entries

The first plan was to go by the time of the checkpoint that is kept, as with floors. That is exact for an honest host. But a thief can backdate
that checkpoint, and a window over the expired entries would then be intact and empty, with no finding. The cut's date is the authority's,
and all that has expired is older. The price is a finding of `expired` for a window that begins between the two times, although nothing
in it has expired. For a running host they are about a minute apart. Under a hold it can be the week between two cuts.

## A cut whose epoch is not found

The cut shows that seven servers held its checkpoint, so its absence looked like a truncation. But a cut can overtake a slow rebuild
whose statements name no epoch that high, and honest servers would then be blamed. So with nothing proven after it, it is an open end.
Before something proven it is a gap, as any other hole is.

## A life that is cut whole

It has no checkpoint left, so the rules of R25 know nothing of it. Left at that, it would count as a life that may have been recording at any
time, and would hide every stop of the host's later lives. It counts as stopped at the cut's date.

## Servers that lack the cut

While a cut is being published, some honest servers still claim a window in what has expired. The rebuild does not read there, so their claims
would fail its spot checks, and with three liars silent it would be incomplete. Claims are now trimmed to the cut before they are checked
(`TestServersThatLackACutStillCount`).
