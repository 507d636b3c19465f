# A stop left lines of files and journals unread, with exit code 0 and no finding

Fixed.

**How it showed.** A burst came 0.3 s before SIGTERM. 17,403 of 600,002 lines were sealed, and 1,300 of 100,002 journal records. `emit` exited with 0, the rebuild was `intact`, and
`search` called the host covered in full. The guides take that 0 as leave to revoke or to retire a host.

**Cause.** Inputs with a position stopped at once, since the next start would go on from there. There may be no next start. [The fix for standard input](signal-exits-0-with-unread-input.md) had left them out.

**Fix.** Their stop is put off until each has been read as far as it went at the signal. One that is still behind after five seconds gets an `unreadable` note, and `emit` exits with 74.

Three other ways lost, on paper. A last reading in each follower's `finish` misses a new log of a pattern, and a file that is passed to a follower which has ended.
A `lost` note would be false at every restart. To count exit code 74 as a success in the unit would let systemd unload it, and the guide's check could then read 0.

A last line without its newline is no entry yet, and does not count. A buffered writer nearly always leaves one, so each restart would fail.
A log that cannot be opened keeps its finding and exit code 0.

**Cost.** A stop takes about 0.1 s longer, and up to five seconds with a backlog. What is read meanwhile has to be saved too. A restart in a long backlog has a finding, and systemd logs a failure.

**What went wrong.** At first the stop logged its warning before it ended the inputs, and so hung if the log did. `TestAStopLeavesAnInputThatIsStuckBehind` showed that.
Now a quick exit could overtake the warning, but not the note or the exit code, which are set before. A review found that this cannot fail the test that awaits the warning, since its emitter cannot exit until the test has seen that and started the servers.
It passed with the warning put off by 20 s, and failed without the note.

**Test.** `TestAStopSealsWhatTheInputsHadAtTheSignal`, `TestAStopSealsWhatTheJournalHadAtTheSignal` and `TestAStopThatLeavesALogUnreadIsNoConfirmation`.

**Found by** an independent tester.
