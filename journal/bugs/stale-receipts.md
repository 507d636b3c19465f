# A receipt outlived the disk that gave it, and a saved entry was lost

Fixed.

**How it showed.** A host reached one server, which signed for a batch. That server's disk was replaced, and `status --wait` succeeded: repair cannot restore
a batch with one holder. Three servers then began to lie. The host reached six more, counted the old receipt as the seventh, reported the entry as saved, and died.
Three honest servers held it, and it never came back. There were never more than three faults at a time.

**Cause.** Nothing bounded the age of a receipt, and a server was whole as soon as one comparison had found nothing. To forget receipts when a connection ends is not
enough: the host may not have noticed yet, and a relay can hold a receipt back or show it again. The simulator excused the loss, since it counted a server as faulty
until it had all that it had ever signed for, which no operator can see.

**Fix.** R36 in [the protocol](../../docs/protocol/README.md). A host believes receipts for 10 s from an item's first offer, and after that needs seven words with a fresh nonce
(`outbound/fresh.go`). A server is on probation until it has compared again, 15 s after a start, a pause or a loss ([since lengthened](../probation.md)). The simulator ends a fault when the server
says that it is whole, checks relayed receipts at the host again, and has the fault `stale-receipt`. The planted bugs `stale-receipt-counted` and `no-probation` each take out one half.

**Cost.**
- Formats: AskHeld and RelayAskHeld have a nonce, there is a third kind of word, and Status has one more field. Hosts, relays and servers have to be upgraded together. Nothing that is stored has changed.
- `status --wait` takes at least 15 s after any start, and the saved margin is lower for that long.
- A save that takes under 10 s costs nothing more. A backlog, or a spool after a restart, waits for one more round trip and up to a second, and each server signs about one word a second for that host.
- After four servers were down for 14 s, the p99 of 4,000 hosts in one emitter was 25 s, against 19 to 21 s before. For 300 hosts behind relays it was 16.6 s against 16.2 s. Those are single runs on a busy machine.
- A new route begins with a window of 64 KiB, which opens with its first save.
- A host whose small messages take over 10 s to reach seven servers and return now saves nothing.

**Tests.** `TestAReceiptFromADiskThatWasReplacedSinceDoesNotLoseASavedEntry`, `TestAReceiptThatIsOnlyAMomentOldDoesNotLoseASavedEntry` and
`TestARelayThatKeepsAReceiptDoesNotLoseASavedEntry` run with the real times. `TestAHostOnASlowLinkSavesTheBacklogOfAnEarlierRun` shows that a slow link still saves.
The halves have `outbound/fresh_test.go` and `repair/probation_test.go`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
