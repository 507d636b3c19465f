# `status` says AT RISK after a plain start

Fixed.

**Found by** a review of the open bugs.

**How it showed.** For half a minute after a start of four servers or more, with nothing lost, `status` said that saved entries are at risk. It said the same if it could reach no server.

**Cause.** A server either counted towards the margin or did not, and one on probation does not.

**Fix.** With [three standings](../three-standings.md), such a server is `unconfirmed`, and `status` says that the margin cannot be confirmed. It still exits with 3, since no disk may be wiped.

**Tests.** `TestSavedEntriesAreAtRiskOnlyIfFourServersAreKnownToLackSome` in `internal/cli/operate`, and `TestNoServerIsSaidToLackEntriesAfterAPlainStart` in `internal/server`.
