# A reader silently leaves out a file that has just been replaced

Fixed.

**How it showed.** A listing gave 255 of 300 epochs, with no error and no loss counted. It took no fault, only a race.

**Cause.** The look at the files found a replaced file missing, and marked it as gone. A reader that had already looked up its parts passed over them as lost, where it should have looked again.

**Fix.** A file that has been replaced takes no marks.

**Cost.** None.

**Test.** `TestAReaderMissesNothingOfAFileThatIsReplacedWhileItIsChecked` in `internal/server/store`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
