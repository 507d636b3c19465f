# One object that the bucket refuses makes a server withhold the entries around it

Fixed.

**How it showed.** A bucket refused one of 20 objects, with one entry each. Four servers were up, and a rebuild gave 6 entries. With that object deleted it gave 19.

**Cause.** A read fetches many epochs at once, and failed whole for one file's error.

**Fix.** An answer to an investigator leaves out the refused object, says first that it denies nothing, and goes on. A store that is silent or asks for patience [still fails the read](silent-bucket-fails-a-whole-read.md), since each further object would cost another wait. So does a peer's read, because repair takes an answer that has ended for all that the server holds.

**Cost.** What was fetched together with the refused object is read again.

**Test.** `TestAnObjectThatIsRefusedHidesNoOtherAndIsNotDenied` in `internal/server`.

**Found by** an independent tester.
