# `--journal` can miss records with no finding

Fixed.

**How it showed.** After the journal's folder was made anew, nothing was read until the next start. Another machine's record that arrived late was skipped. The rebuild said `intact`.

**Cause.** One `journalctl --follow` was trusted for ever, and one cursor stood for all journals.

**Fix.** The position has the last number read of each series of files, and once a second the files' headers say how far each really goes. If a series stands still while its files go further, `journalctl` is started again. Before it follows, the records that are dated before the cursor are read from their own files. A journal with no record, or with a file that cannot be opened, is sealed as `unreadable`, and a file that was put back as `lost`. Records that journald has moved from memory to the disk are known by their boot and time, and are not read twice.

**Cost.** The position in the spool is longer. An earlier version's bare cursor is still taken, but an earlier version cannot take the new one. Each header is read once a second. A late record waits for about three seconds. A position has room for about a hundred machines, and beyond that each start seals a `lost` note.

**Test.** `TestAJournalThatIsRemovedAndMadeAgainIsReadOrNoted`, `TestALateRecordOfAnotherMachineIsReadOrNoted`, `TestInputsWithARealJournald`, and the cases `late`, `put-back` and `no-journal` of `TestInputsWithRealPrograms`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
