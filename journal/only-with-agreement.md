# Nothing is written without agreement

**Part.** The protocol.

**Subject.** Deleting the writing from before the switch, and making old entries valid only on the word of seven servers.

**Status.** Stands.

## The problem

[Agreement](agreement.md) was added beside the old way of writing, so that a cluster of e74b3cf8 could be upgraded under load. That cluster stayed without it until someone signed the switch.
Seven open bugs concerned only such epochs, and in one a saved batch was lost. The old way also took a second test for rivals, a check with six peers, and hosts that challenged servers about old receipts.
Further branches served programs that did not know some question.

## Writing

A server puts off every checkpoint until it knows of the switch, and says what to do. Hosts mark every epoch, whatever their cluster file says. An old spool's unmarked records are voted on like any others, with their signatures checked.

| Went | Why it is not needed |
|---|---|
| The peer check, and the sequence numbers in the frontier | A receipt needs six peers who have stored the record and hold no rival (R41). One of those is a sound holder of whatever was saved. The peer check asked the same of six peers, only earlier. |
| The host's challenges | One honest receipt from after the switch shows that the record is safe. The switch counts as a change of keys, so a receipt shows which side of it it is from. The host needs four that are from after it. |
| Storing at once, and counting a peer without echoes as a holder | No such server is in a cluster that takes writes. |
| Revisions of messages, and taking a refusal for an empty answer | 42feac1f knows every question. Earlier releases are upgraded by way of it, or with the servers stopped. |

**Put off unmarked offers while a stream is unsettled.** That was the first plan for the peer check's place. It was left out, since it adds nothing within three faults, and a marked rival of the same record was never held to it.
It would also let liars keep an old spool from draining.

**Demand that all seven receipts are from after the switch.** Three liars could then show old ones for ever, and a relay would stop at the first seven.

**What stayed.** A host of 42feac1f saves an old spool only by words with a nonce. Without an answer it would be stuck behind that spool, just when an operator has upgraded the servers first and switched late.
So servers still answer, in `ledger/challenge.go`, but list only what is secured. That needs no search for rivals: seven servers have stored such a record, so no rival is ever agreed (R41), and a receipt says no more.

**What is not covered.** Servers of 73d2b7d9 and 93b3c97c in a switched cluster signed for an unmarked record as soon as they had stored it. A relay that has kept four such receipts can still show them to a host that has kept the record.
It was agreed, so no rival is saved. It could be lost only if its holders' disks were replaced before repair had spread it.

## Reading old epochs

A thief's unmarked epoch was valid while all four honest holders of the host's were away. An honest old store that is read from four servers gives the same answers, so one of the two had to give.

| Option | Outcome |
|---|---|
| Keep "any four", and call it a limit | A thief's entry can be valid. |
| **Valid only with seven servers, and apart with fewer** | Chosen. No byte is lost, and the verdict was `incomplete` anyway. |
| The same, but only for revoked lives | It misses every theft that nobody has noticed. |
| Also withhold a batch that runs into an awaited checkpoint | Three faults could then [withhold the past for good](bugs/rival-valid-while-the-epoch-after-a-crash-is-awaited.md). |

The rule counts the fewest servers of any epoch so far, and the statements, since a rival may lie in an earlier epoch. It also holds for evidence that an earlier release wrote: that keeps its verdict, and its unmarked entries come apart.

## Purges

The unmarked epoch before a purge [cannot be valid](bugs/purge-withholds-the-epoch-before-it.md), so `purge` keeps one more. The authority is offline, and no file of its own says which epochs are unmarked, or whether the cluster ever lacked agreement.

| Option | Outcome |
|---|---|
| Servers keep one more epoch than the order says | They can see the marks. But an order would no longer say what is deleted, in the store, in repair and in both verifiers. |
| `publish` refuses such an order | It is signed by then, and cannot be narrowed. |
| **The register notes each life that begins under agreement. Others keep one more epoch.** | Chosen. It also keeps one too many of a life that 42feac1f enrolled, which costs at most 16 MiB, and the command says which epoch to name if that must go. |

## Tests

Some thirty tests let real servers store rivals without agreement, and then tested repair and rebuilds. Old stores still have such rivals, so those tests stay. Their servers now have fronts that vouch for every record until the test switches.
Two tests of a new disk then failed, since the fronts still vouched when the thief asked it, which is ten liars. Two more failed on a bench that fakes six echoes. All four now give that disk its real peers.

The first try at writing the archive of 42feac1f failed. Its script hid servers from a thief behind wrong addresses, and he reached them by [detours](detours.md). It now pauses them.

Six of the simulator's planted bugs were caught only by schedules without agreement. Each now names an ordinary test, which was seen to fail with it. No schedule is known to reach them, so `make planted` plays none for those, and demands that the test fails with the bug and passes without it.
