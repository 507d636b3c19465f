# A request with a key could be stored twice, with no finding

Fixed.

**Found by** an independent tester, and the second way by a review of the manual.

**How it showed.** Four servers lost their keys, and one old entry was weakly stored. Later in that run a request got 503 in an ordinary outage, and was repeated after a restart. It was stored twice.
And a key whose client had missed its 200 was forgotten once 4,096 later requests were confirmed.

**Cause.** A position does not say where its entries are. So the next start forgot every unconfirmed key, and sealed no note. And a key counted as confirmed once its answer was written.

**Fix.** The run that finds weakly stored entries knows which requests they belong to. It forgets those, and clears the flag for the next start. Every unconfirmed key that is forgotten now has a `dropped` note, also after an expiry.
A key whose answer meets a reset, or is never acknowledged, goes back among the unconfirmed ones.

**What failed.** At first only memory knew that an answer was missed, and an independent tester got the copy again with a restart in between. A position now says "confirmed" only once the connection has gone on to its next request, or has ended without a reset.

**What is left.** A start that finds weakly stored entries itself, or follows a kill just after that, cannot tell which keys of earlier runs are concerned. Their requests are stored again, with the note.

**Cost.** A connection that has had a 200 is closed only once that is acknowledged, after a second at most.
A client that ends every connection with a reset looks as if it missed every answer, and has findings once it has used 4,096 keys.

**Test.** `TestAKeyOutlastsARestartAfterOtherEntriesWereWeaklyStored` and `TestAKeyWhoseAnswerWasMissedOutlastsThousandsOfOthers`.
