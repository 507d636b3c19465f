# A model of the agreement is searched in full

**Part.** Doubting.

**Status.** Stands.

**The problem.** The arguments for R9, R16 and R36 are about faults that come and go. Such arguments were wrong more than once, and the simulator reaches a history of twenty exact steps only by luck.

**What was built.** `internal/lab/model` has one contested position, a thief, liars who come and go, new disks, repair, and messages that are late or never come. It sorts the servers, and searches every state.
It shares no code with the servers. Each of its 34 rules can be taken out, and a test demands a violation for each, so that the model is known to be able to find one.

    go test ./internal/lab/model -v          # prints a shortest history for each rule
    go test ./internal/lab/model -v -large

| Servers | Model | States | In CI |
|---|---|---|---|
| 4 | Two records | 4,823 | Yes |
| 4 | Lists are read one by one. | 28,265 | Yes |
| 4 | Three records, one of them unmarked and stored before the upgrade | 514,034 | Yes |
| 4 | Three records, and lists one by one | 3,461,677 | No |
| 7 | No thief, and lists one by one | 243,041 | Yes |
| 7 | Rivals only | 324,153 | Yes |
| 7 | Two records | 457,384 | No |
| 7 | Rivals only, and lists one by one | 26,132,564 | No |
| 10 | No thief | 33,113 | Yes |
| 10 | Two records | 19,790,326 | No |

None has a violation. A first version packed each state into 16 bytes, and was hard to read. This one keeps plain structs, and reached exactly as many states in each row.

**What it found.**

- [Lists outlived their faults](bugs/lists-outlive-a-fault.md), in the rules as they were before agreement. It takes seven servers to show.
- A refill that asks only about listed votes forgets a record that is no codeword, since everybody has stored that and repair excuses it.
- An unmarked record that repair brings must not end the votes for its rivals.
- A host that counts receipts of any age (R41) must drop those of a key that is retired. Seven servers could otherwise be taken over in turn, and each sign for a batch that nobody keeps.

**Parcels.** Every echo and receipt passes through all that a hostile carrier can send: each parcel of two places, with any item bare, to any server, any number of times.
That depends on no state, so it is worked out once, as a table from what a server has said to what a peer can be made to count. With the rules kept, the table changes nothing, and each search
in CI reaches exactly as many states as before. To keep echoes by root in the state would only have repeated that, at a far higher cost, and was not built.

Nine rules of R46 can be taken out, and each then breaks a promise with four servers. Two of the histories are not obvious:

- If a later echo of a root renews the earlier ones, a server's echo outlasts its disk and its whole probation. Rivals are stored after ten steps.
- A server that has copied a vote beside a rival must not echo it when it comes in a further parcel. Rivals are stored after seven.

The model adds up echoes of different parcels, which the servers do not. That can only find more.

**What it leaves out.** It has no cuts, no bound on votes, and no rebuild. The first version also had a summary of the rebuild's rules without agreement, and found the known forks and wrong answers there.
That part was dropped, since every one of those needs a rival on an honest server, which the model forbids outright.
