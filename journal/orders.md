# One owner for signed orders

**Part.** Keeping.

**Subject.** What the six kinds of order have in common, where their copies disagreed, and which were left apart.

**Status.** Stands.

## The problem, and how we knew

Cluster files, sealed holds, cuts, retirements, stops and clearances were each added with their own code to check, list, keep and publish them.
A review counted 3,625 lines in 28 files, and estimated that 1,900 would do, with one exchange by digest and a rule for each kind.
Their state lay among the fields of `Server`, and repair reached it through eight separate calls.

## The invariant

**An order proves itself, so whoever brings it, the same steps follow:** skip it if it is no news, have the bringer pay, verify it, count witnesses if it may be out of date,
obey it, and keep a copy. Only "is it news?", "may it be out of date?" and "obey" differ by kind. [The specification](../docs/protocol/keeping.md#how-orders-travel) has the table.

## Where the copies disagreed

| | The copies | Decision |
|---|---|---|
| 1. A write fails | Cluster files were tried again each second, and holds at each ping. Retirements and stops waited until somebody showed an order. | Each second, for all. [This was a bug.](bugs/orders-not-written-again.md) |
| 2. A file is deleted under the server | Only cluster files were written again. | All are, notices too. The same bug. |
| 3. The folder's sync fails | Holds and retirements were written anew. The cluster file was read back, found right, and left unsynced. | Written anew. |
| 4. Writing again fails | A cluster file's failure stopped the server unless it was a `PathError`, which a failed rename is not. | A warning. Only a folder that is another's stops it. |
| 5. A peer's order cannot be written | A hold gave a warning, and a retirement gave nothing. | A warning. |
| 6. A publisher's order finds the disk full | Holds and retirements gave an error, and cluster files and cuts gave Done. The README of `wire` said that cuts were synced. | Both stay: a cut or a purge is how a full disk gets room. The README is corrected. |
| 7. Four witnesses | For a cut, four peers had to show it or a higher one. For a retirement, any four orders of that life would do. | The cut's rule, which is stricter. The lowest of four honest peers' orders passes it, at worst one list later. The life is then closed, so the higher ones follow. |
| 8. Which holds contest a cut | The cluster files were a snapshot, in two places the server's and in one the peers' too, while the sealed holds were read later. A hold that changed its kind in between could be in neither. We did not see that happen. | Files and holds are one value, read at once. The peers' files are adopted first. |
| 9. A peer's time to list | 30 s for cuts, and two minutes for retirements. | Two minutes for all together. What was taken is kept, and pings find a silent peer. |
| 10. Memory for a list | Cuts held a full part, even to say nothing. Retirements held that and 32 bytes a stream, and stops only the latter. | 256 bytes for each order of one part. Only investigators still pay by the stream. |
| 11. A list's end | Only retirements had a bound. | That stays. Cuts are kept for ever, so an honest list can pass any bound, and their only reader verifies each new one. So do the readers of holds. |
| 12. An answer before Done | Three publishers refused it, `publish` refused it in other words, and a server that passed on its cluster file took it for success. | An error, in `Client.Hand`. |
| 13. The operator's cluster file changes | A server read it only if its size or date had changed, so not after a `chmod` had made it readable. A relay read it each time, and warned once. A host never warned. | The relay's way, in `identity.ClusterWatch`. A server now reads and hashes that file each second. |
| 14. Groups of cuts | They were named only under a cluster file with a registrar, for releases that knew none. | Always. |
| 15. What is a stop | One test asked only for epoch 0, and the other also that it be an order. | The latter. |

## What was left apart, and why

| Option | |
|---|---|
| One message for all kinds | Operators' machines, registrars and investigators of 42feac1f send every one of these messages but `AskCuts`. A common message would have been a seventh. |
| One description of a list, for sender, reader and publisher | Built first. The three descriptions were as long as the three loops that they replaced, and holds fitted badly, with one in a part and a price of their own. One generic reader and one sender remain. |
| One generic `take`, with a rule for each kind | A cut is judged twice, around a question to the peers. Holds must be taken all together, or a release could precede its successor. A clearance is not kept. The rule would have had six hooks, for two users. Each kind is a plain function, which calls the common steps. |
| One time to ask the peers | Holds must be fresh when a cut is obeyed, so they go with each ping. Cuts must be no older than the list that they explain. |
| Cuts in a `KeptFile` | The store must sync a cut before it deletes, and orders that with its other files. |
| Publishing the cluster file as the others | It is tried again until the time is up, since a server that lacks it still opens key shares. And a server's Done is not enough: its status must name that very file. It shares only `Client.Hand`. |
| One type that adopts cluster files in servers, relays and hosts | A server writes before the file is in force, a relay never writes, and a host may not wait for its log. The three lines that they share are `trust.Known.With`. |
| One function that takes a section off the front of the expiry's files | There are five, and they agree. With a callback each would lose three lines, and the function would have fifteen. |
| `watch` reading retirements by the common reader | It asks through its fetcher, verifies nothing, and has a bound on the names' bytes. |

## What it gained

| | Before | After |
|---|---|---|
| Lines of product | | 1 fewer: 1,686 went, and 1,685 came, with those that moved. |
| Methods of `Server` | 156 | 120. `orders.Keeper` has 50. |
| Ways to keep a file of orders | 3, besides the store's | 1 |
| Tallies of four witnesses | 2 | 1 |
| Readers of a sorted list | 3 | 1 |
| Loops that send orders or lives to the ten servers | 6 | 1 |
| Watchers of the operator's cluster file | 3 | 1 |

No signed byte, stored file, message, command or flag has changed. It removes `clusterfile.go`, `cuts_held.go`, `erasing.go`, `purge.go`, `retirements_refuted.go`, `sealed_holds.go` and
`stops.go` from `internal/server`, whose rules are now in `server/orders`, and `clearance.go` and `sealed_holds.go` from `internal/cutting`.

**Our wrong guess** was the review's: that most of those lines were copies. Most are the rules themselves: what a hold contests, when a server may erase, and in which sequence `publish`
must send holds, files and releases. The first version of the package was even 164 lines longer than what it replaced, since a boundary has to name what crosses it.
The copies that did go were mostly small ones, and that is also where the disagreements were.
