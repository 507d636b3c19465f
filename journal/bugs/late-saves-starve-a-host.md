# A host fell ever further behind while each save took three seconds

Fixed.

**How it showed.** Every route took 3 s for each save, and had room for any load. That is how it is with three servers out and a fourth whose commits are slow. A host that cut a batch every 80 ms
had some wait for nearly three minutes, and went to and fro between its relays and the servers. Before [the rules for a stall](../stalls.md), none had waited for more than 6 s.

**Cause.** A host took every save of over 2.5 s for a long queue at its relay, and gave room back until it had eight offers open. Eight batches in 3 s is a fifth of what it wrote.

**Fix.** While saves take at most 5 s, a host gives room back only if its open offers span more of its stream than a save takes. So it keeps pace, and takes nothing from other hosts for its backlog.

**Cost.** Under a lasting overload the queue at a relay can be 5 s long, where it was 2.5 s. If saves take longer than that, the host's window shrinks as it always has.

**Test.** `TestAHostKeepsPaceByRelaysWhoseSavesAreAllLate`.

**Found by** someone whom this entry did not record when it was written.
