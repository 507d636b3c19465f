# `--journal` can miss records with no finding

Open.

**How it shows.** After the journal's folder is made anew, nothing is read until the next start. Another machine's record that arrives late is skipped. The rebuild says `intact`.

**Cause.** One `journalctl --follow` is trusted for ever, and one cursor stands for all journals.

**What is left to try.** No fix has been built yet. It should be started again when it is quiet, and each series should have its own last number.

**Test.** `TestAJournalThatIsRemovedAndMadeAgainIsReadOrNoted` and `TestALateRecordOfAnotherMachineIsReadOrNoted`. Expected to fail.
