# A purge of a twin deletes the holder's saved data, if a start has not seen the holder's checkpoints

Fixed.

**How it showed.** The cluster file had an order against a twin. A start could not read the holder's segment, or its log, for a moment. When the file could be read again, all of the holder's records were punched out or left out of the rewrite. The same happened with no fault, on a server that had the twin's epochs at both ends of the stream.

**Cause.** Each start looks once at the stream's oldest and newest checkpoints. Where it found none that it could read, it took the stream for one that has been punched out, and nothing looked again.

**Fix.** That look only hides. A rewrite, a merge or a punch looks at every checkpoint that it is about to drop. If no order covers one, the purge is lifted, and a copy that is under way is made again. All segments are looked at before any is punched.

That first fix still dropped shares while no readable file had their checkpoint, which an independent tester showed on the programs. It took "no other enrollment is known" for proof. Now a record is deleted only once the store has seen the very checkpoint that it names, with an enrollment that an order covers. Any checkpoint of the life would not do, since a server may hold the twin's too.

**Cost.** A purge reads its stream's indexes twice, and the checkpoints that no index names. Shares whose checkpoint is lost, or was deleted before a restart while they were away, stay hidden on the disk until their cut.

**Test.** `TestAPurgeOfATwinSparesSharesWhoseCheckpointIsAway`, `TestAPurgeOfATwinSparesASegmentThatAStartCouldNotRead`, `TestAPurgeOfATwinSparesALogThatAStartCouldNotRead` and `TestAPurgeOfATwinSparesAHolderBetweenTheTwinsEpochs` in `internal/server/store`.

**Found by** someone whom this entry did not record when it was written.
