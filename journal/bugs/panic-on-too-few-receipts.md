# The emitter would have panicked if two counts of the same receipts differed

Fixed.

**How it showed.** By reading. No input is known that reaches it.

**Cause.** Without a relay, the fanout counts an offer's receipts, and the Outbox counts them again. A difference was taken for impossible.

**Fix.** The emitter logs it, and offers the item again.

**Cost.** None.

**Test.** `TestAnOfferThatIsCalledSavedWithTooFewReceiptsIsMadeAgain`.

**Found by** a review.
