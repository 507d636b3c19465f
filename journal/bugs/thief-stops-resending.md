# One stolen host stopped all resending through a relay

Fixed.

**How it showed.** An honest host's share waited for 20 s and was given up. The margin then rested on repair alone.

**Cause.** All hosts' resendings for a server shared one queue and one window. The server keeps a thief's junk until his fines are paid, so that filled the window.

**Fix.** Resendings wait on their stream's track, and the tracks take turns. A stream is sent no more while 64 KiB of it are unanswered. One resending can be larger than
the window, so one that is still unanswered three ticks after later things were answered no longer counts against it, and its stream waits until it is answered.
Time alone does not do that, or a narrow link would get more than a window.

**Cost.** None for an honest host, which has one resending at a time. A thief with large resendings can still make the others wait for about three seconds each time that he calls anew.

**Test.** `TestOneStolenHostDoesNotHoldUpAnothersResending`, `TestAThiefsResendingsLeaveTheWindowToOthers` and `TestASlowLinkIsResentNoMoreThanOneWindow`.
`TestAServerThatNeverAnswersIsResentOneWindow` now fills the window with a hundred hosts, since one no longer can.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
