# A restart undid a stop or a quiet hold that the disk had lost

Fixed.

**Found by** comparing how each kind of order was kept ([one owner for signed orders](../orders.md)).

**How it showed.** All ten disks were full when a host was stopped. The servers obeyed, and `expire publish` said that they could not keep the order. Room was made,
and a server that restarted while its peers were down let that host in again. The same followed if someone deleted `retirement-orders` or `sealed-holds` under a running server.
Peers bring the orders back before a server votes, so an order was lost for good only if every server had lost its copy.

**Cause.** Each kind had its own way to write its file again. That of retirements ran only when an order was shown, and peers with the same orders in memory show none.
Only the cluster files were watched for deletion.

**Fix.** All these files are a `durable.KeptFile`, and the check of the data folder restores them each second.

**Cost.** Up to four more calls of `stat` a second.

**Tests.** `TestAStopThatCouldNotBeKeptIsWrittenOnceThereIsRoom` and `TestARunningServerWritesItsDeletedOrdersAgain` in `internal/server`.
