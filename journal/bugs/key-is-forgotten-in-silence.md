# A request with a key could be stored twice, with no finding

Fixed.

**Found by** an independent tester, and the second way by a review of the manual.

**How it showed.** Four servers lost their keys, and one old entry was weakly stored. Later in that run a request got 503 in an ordinary outage, and was repeated after a restart. It was stored twice.
And a key whose client had missed its 200 was forgotten once 4,096 later requests were confirmed.

**Cause.** A position does not say where its entries are. So the next start forgot every unconfirmed key, and sealed no note. And a key counted as confirmed once its answer was written.

**Fix.** The run that finds weakly stored entries knows which requests they belong to. It forgets those, and clears the flag for the next start. Every unconfirmed key that is forgotten now has a `dropped` note, also after an expiry.
A key whose client has gone before its 200 stays unconfirmed. One whose answer is unread, meets a reset or is never acknowledged waits in a lane of its own, which other keys do not displace. Its position says so.

**What failed.** An independent tester broke two earlier forms.

| Form | Result |
|---|---|
| Only memory knows that an answer was missed. | A restart in between gave the copy again. |
| A missed answer makes its key unconfirmed, so that it goes only with a note. | HAProxy ends its connections with a reset. Behind it, each request from the 4,131st on had a false finding. |

A reset after an answer that was read looks like one after an answer that was not, so such a key gets no note when it goes.

**What is left.** A start that finds weakly stored entries itself, or follows a kill just after that, cannot tell which keys of earlier runs are concerned. Their requests are stored again, with the note.
And a key whose 200 was sent goes in silence once thousands of that sender's later answers have met resets too, or if a proxy has read it and lost it. No bounded store can do without that.

**Cost.** A connection that has had a 200 is closed only once that is acknowledged, after a second at most. 7989df8b passes over the position of a key in that lane.

**Two more wrong turns.** The doubtful keys first shared one bound with the confirmed ones, so each kind could last only 2,048 requests. And their mark was a further byte in the position, which the last release could not read after a rollback. An independent tester showed a request stored twice by each. They now have a bound of their own, and the mark is the top bit of the turn. `TestEachKindOfConfirmedKeyHasItsOwnBound` shows both.

**Test.** `TestAKeyOutlastsARestartAfterOtherEntriesWereWeaklyStored`, `TestAKeyWhoseAnswerWasMissedOutlastsThousandsOfOthers` and `TestAClientThatResetsEveryConnectionHasNoFinding`.
