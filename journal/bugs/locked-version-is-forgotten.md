# Under Object Lock, a new data disk leaves purged data in the bucket

Fixed.

**How it showed.** A purged object was hidden, and waited for its lock to end. The data disk was replaced meanwhile. Two days after the lock's end all of it was still there, and `status` had no note.

**Cause.** Only a note in the data folder knew of the version, and a listing shows no hidden object.

**Fix.** At each start and daily, the server lists the versions, and takes the markers off its objects of which it knows nothing. They are then strays. To remove them outright, as was proposed, would let anyone who can place a marker have saved data deleted.

**Cost.** One more listing a day.

**Test.** `TestANewDataFolderSettlesTheObjectsThatAreOnlyHidden` in `internal/server/store`.

**Found by** an independent tester.
