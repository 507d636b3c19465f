# A batch that was never saved, in a lost bucket, keeps a server's statements about its host from counting

Open.

**How it showed.** All that was saved has been repaired, and the server still awaits the missing object. It also consents to no cut of that life. Nothing is lost, and no answer is wrong.

**Cause.** Two histories look alike. In one the batch was never saved, and no peer has it. In the other it was saved, three of its holders lie, and the honest ones' objects are away too.

**What was tried.** No fix was built. To forget the batch would have the server deny a saved one in the second history. It takes the operator's word that the bucket is gone for good, and today that is given by refilling the server from an empty disk.

**Cost.** None.

**Test.** `TestAStreamStopsAwaitingALostObjectOnceAllThatWasSavedIsRepaired` in `internal/server/store`, expected to fail.
