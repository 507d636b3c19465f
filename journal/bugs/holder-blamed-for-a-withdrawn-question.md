# An honest holder was blamed for a question that the rebuild had not repeated

Fixed.

**Found by** a developer who tried to break [the fix for needless questions](needless-question-holds-up-a-rebuild.md), which had brought this bug in.

**How it showed.** An honest, slow server was the fourth holder of each host's last epoch. For each host it also lost one connection, after seven seconds, on which it had been asked for an epoch that others
had supplied by then. From the fourth host on, the entry of the last epoch did not come back, in 20 runs of 20 on a simulated clock. With needless questions repeated, as they were before, it came back in all 20.

**Cause.** A question counts as wasted time if its last try fails. The second try used to clear an honest server's name, and now there was none. The waste added up over the hosts,
until the server was hurried, and got too little time for a share that only it could give.

**Fix.** A question that was owed another try, and did not get it because it had become needless, is held against nobody. A try that runs out of time is still charged, as before.

**Cost.** A liar is not charged for hanging up on a needless question. He could always avoid that charge, by answering the second try.

**Test.** `TestAHolderIsNotBlamedForAQuestionThatWasNotRepeated` in `internal/investigate/gather`.
