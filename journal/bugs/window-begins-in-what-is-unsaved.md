# One liar makes a window of an honest host `damaged`

Fixed.

**How it showed.** A host had saved 70 epochs on all ten servers, and two more were on their way. The whole stream was `open`. But with one liar, `rebuild --from 423`
said `gap 423-426`, and `audit --since` said `gap 1-426`.

**Cause.** A window's walk began at an epoch that four servers merely listed. That epoch might not open, or might begin inside the window. The fold takes all that comes before
the first checkpoint which it accepts for a hole, and any epoch above 64 shows the beginning of that hole to be saved. So what nobody had been asked for was called lost.
If the epoch was not shown at all, the host's receipts file made a truncation of everything in the same way.

**Fix.** One rule for every window, in rebuilds and in audits: the walk goes further back unless the first epoch that it passes on has one checkpoint, which opens and lies before
the window. It also goes back if it finds nothing signed. The check is made as the epoch is handed to the fold, so a second reading cannot replace what was checked.

**Cost.** Such a window reads an epoch or two more. No format changes.

**Tests.** `TestAWindowThatBeginsInWhatIsOnItsWayIsNotDamaged` and `TestAWindowWhoseFirstEpochNobodyShowsIsNotDamaged`, in `rebuild`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
