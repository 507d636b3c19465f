# A stopped syslog daemon, or an input that was taken out, left windows intact

Fixed.

**How it showed.** With rsyslog stopped for six minutes, `/readyz` said ready, and a window inside that time was `intact` with no entry and no finding. An input that was taken out of the configuration got one note, which no later window showed.

**Cause.** The emitter sealed only what went wrong while it read. An input that had nothing to read looked healthy.

**Fix.** An input without its sender, one that is silent for longer than expected, and one that is missing are [sealed as unreadable](../later-notes.md) for as long as that lasts (R38).

**Cost.** An operator who takes an input out has to retire it, once. An absence costs a small batch every ten seconds.

**Test.** `TestAnInputThroughWhichNothingCanComeIsAFinding` in `test`, and `TestAnAbsenceIsOneFindingInEveryWindowThatItTouches` in `emitter`.

**Found by** a model that used the product as an operator would.
