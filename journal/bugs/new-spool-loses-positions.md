# After a change of spool, followed lines were lost and repeated without a note

Fixed.

**How it showed.** A host was stopped cleanly and given a new spool, as the documents allow. The unread lines of a log that was rotated meanwhile were lost, and
the current log was repeated. The rebuild was intact, with no `source` finding.

**Found by** a tester of the clients and connectors.

**Cause.** Positions stay in the old spool, so each follower took the start for its first. The emitter knew better, and told nobody.

**Fix.** The new spool's first state records the move, so no crash forgets it. The first run that has files or journals seals a `lost` note for each, and then clears that record.
The lines themselves are not recovered: the old spool may be gone or damaged. To move its folder whole keeps the positions, and has no note.

**Cost.** A file that is first followed after the move gets the note too, if no run has had one since. Nothing says what the old spool had.

**Test.** `TestPositionsThatStayInAnOldSpoolAreNoted`.
