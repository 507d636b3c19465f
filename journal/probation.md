# A list counts while its peer stands by it

**Part.** The protocol.

**Status.** Stands.

**The problem.** The proofs allow three faults at a time, but a comparison added up lists from different times.
[That lost a saved batch](bugs/lists-outlive-a-fault.md). Agreement has the same need: a server on probation may echo a rival of a vote that it has yet to copy.
Either way, a server must stay a fault until nobody counts what it said as one.

| Option | What it costs |
|---|---|
| A list counts for 60 s from the asking, and the second wait is as long. This was the first design. | Every probation takes 75 s or more, even with one host. A list that takes over 60 s to read never counts, so a narrow link or a larger fleet ends all probations. Lists come every 30 s at 40,000 hosts, so the bound cannot be much lower. |
| The bound follows the size of the list. | The peer must know its bound when it starts to wait. After a takeover it cannot know what the liar has claimed. |
| A server on probation gives no list that counts. | After a power cut all ten are on probation, and none ever leaves it. |
| After the lists, ask each peer once whether it still stands by its list. This needs no clock. | A peer can be a liar, be sound, and be a liar again between the two questions. So the second question needs a time limit after all. |
| The peers acknowledge that they have forgotten, in place of the wait. | One silent peer brings the wait back, and echoes would need the same. It is a second mechanism for 12 s. |
| **A term, which each ping renews.** | One more small question to each peer each second. |

Only the last was built. The time limit is on a question of 16 bytes, so it does not depend on the fleet or on the link. The second wait is 12 s whatever the size.
It has less slack than the first, since it covers only the clocks of servers: two that are slewed by a twelfth in opposite directions differ by 18%.

**Measured,** on a simulated clock with ten real servers: a probation takes between 27 and 28 s after a restart of one, three or all ten (`TestAProbationTakesLittleMoreThanItsWaits`). It was 15 to 16 s.
A follower now also asks for a list at the very end of the first wait. At 40,000 hosts that should save up to 30 s, which was not measured.

**What else had to go by the term.** A list is not all that a comparison believes. A doubt stayed cleared by a peer's answer for ten minutes, if that peer's stretches had not changed, and so did a verdict of junk.
A liar can list the truth and deny each epoch, and have the same stretches once it is refilled. So nothing is carried from one term to the next. A pass that began with the lists of an earlier term settles nothing by them.

**Wrong guesses.**

- It seemed that the second wait could be skipped if the comparison found nothing lacking. But a host may have resent a batch just after the server had denied it, and just before the comparison.
- It seemed simplest to treat a lapsed list as silence. Then a cold start would send every server back to catching up when its peers draw their terms. So a lapsed list still counts for being ready, and not for any conclusion.
- To treat a peer with a new term as a new doubter would have reset the tries at a thief's stream. A liar could then keep a server unready for ever.

**What is left.** A peer of the earlier release has no term and no second wait, so the hole stays until all ten are upgraded. A new term makes the peers fetch a thief's junk once more, and they count that life as unsettled until they have, for up to a minute.
