# The breach guide's check passed although the emitter had not run

Fixed.

**Kind.** Lines can be lost before they are sealed.

**Effect.** If an intruder had masked the unit, or broken its settings, the check passed. The next step revoked the host, with the record of the break-in unread.

**Breaks.** 51.

**Shown by.** `TestTheUnitsUnderARealSystemd` and `TestTheInvestigatorsGuideStopsAtAHostThatIsNotSaved`.

**Found by** an independent tester.

**Cause.** systemd forgets an idle unit, and then shows the exit code 0.

**Fix.** The check also demands a receipts file that is newer than the beginning of the stop. Only a run that has saved writes that.

**What lost.** `systemctl start && systemctl stop` proves that a process ran. But one that waits for an enrollment, because its folder was taken away, starts and stops with 0 and reads nothing.
