# Each follower restores the votes that its own peer lists

**Part.** The protocol.

**Status.** Stands.

**The problem.** A new disk forgets its votes. Without them, four voters with new disks help to agree a rival of what one honest server has stored (`TestVotesOutlastTheirDisks`).
A first sketch sent all open votes to all peers each second, and copied those that four named. Its probation did not wait for that. A review found three more holes: liars can list invented votes without end,
one dead host's votes can keep a server on probation for all hosts, and a record that is no codeword has no open vote anywhere.

**Taking turns.** One queue of listed votes would need a scheduler, and a bound for each peer. But each peer already has a follower of its own, so that a liar can waste only that one.
The follower reads a part of its peer's list, asks all nine about it, and only then reads the next. Turns and bounds follow from that, and the stretches simply come after the last part.
A vote that four peers list may be asked about four times. That was accepted, since it happens once in a probation. One list causes at most 10,000 questions a second to each peer. That bound is a guess, and no long list was timed.
At the fleet's load a list has some 25,000 votes in flight. So the follower gives those a moment to be stored, and pays for a look at the disk only where memory does not show the record.

**An undecided vote.** The first wording kept a life unsettled until six peers had denied each vote. The code needs less. Each sound holder that is heard lists the vote or the record, so a life is clear
once fewer than four peers list either or are unheard. So a liar who stalls its own follower cannot keep a life unsettled with an old list.

**Cuts and purges.** A denial could have carried the cut behind it, as other answers do. It is simpler for the peer to say "unknown". The asker gets the cut with that peer's next list, and then no longer needs the vote.

**Records that repair cannot bring.**

| Option | Why not, or why |
|---|---|
| Keep the life unsettled. | Any thief could keep a refilled server out of the margin until the life is purged. |
| Cast no vote in the life. | Three liars and one honest holder can make an honest host's unsaved batch look like junk. That host could then never save it. |
| Ask all peers about each such record, as about a listed vote. | The fetch has already shown who serves it alike. |
| **Copy the vote for each that four peers have served alike, while the life has room, and cast no vote beyond that.** | The lowest can still be saved, so an honest host goes on. The abstention ends once the server's chain is unbroken there. |

The abstention was at first taken to be as good as the votes, so that such a server was whole. An attack on the code showed that it is not. It is in no list, so the next new disk cannot copy it, and it ends at a restart
if liars then deny the records. A thief can fill the life's room with other votes, so even the first such record could be forgotten, and one with a bad key share for the liars still opens.
To list and store abstentions would have been a second kind of vote. So a life whose votes do not fit stays unsettled, until it is revoked and can have nothing more agreed.
The price is that such a thief keeps `status --wait` failing after a restart, until his host is revoked. The log names it.

Votes are copied only after a conclusive failure. Otherwise a server that has lost its old keys would take 256 votes of every life, and abstain in all. Such a life stays unsettled, which is enough.

A wrong guess: only marked records seemed to need this. But a thief can leave the mark out, and wrap a bad key share for the liars. Once they are refilled and others lie, a rival of his record could be agreed, and both would open.

**Repair without signatures.** In a marked epoch, repair keeps what four peers serve alike. It must not keep a signed copy that fewer serve, since that would be a rival of the agreed one.
`BenchmarkRepair/HalfAMinute` was run alternately on nine shared cores of a very busy machine, with the nine peers in the same process. It repaired 317,000, 390,000 and 299,000 entries a second
in unmarked epochs, and 371,000, 944,000 and 755,000 in marked ones.

**Under load.** Ten real processes took 20,000 entries a second from 2,000 hosts in one emitter, on eleven shared cores. One server was killed, and a second later another was wiped and a third rolled back.
Those two were whole within 33 s, going by a look every 5 s, and all 2.6 million entries were rebuilt past three liars. That is one run.

**One dead host and one dead server.** A host died while its site of three was cut off. Later, whenever any other server was down, six said that they might lack saved entries, and the runbook could not go on.
With agreement those three hold only votes, and a sound server does not look at votes, so the alarm is gone (`TestOneDeadHostAndOneDeadServerRaiseNoAlarm`). It remains for old epochs, and for a record that was agreed on three servers only.
To remember that all ten had once shown three holders would be wrong: the host may have come back, and saved the batch with the missing server and three liars. A server that restarts meanwhile has it too, for a vote that three peers hold, since it cannot know that its disk is not old.
So the log now names the life, and the runbook says to go on if the disk is dead.
