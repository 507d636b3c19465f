# Later notes: seal the route, the inputs and a clock that nobody can set

**Part.** Doubting.

**Subject.** Sources, silent inputs and uptime.

**Status.** Stands.

Three kinds of `intact` misled, with no key stolen. Nothing told a line that a local user had posted from one of `auth.log`. [Stopping rsyslog](bugs/silenced-input-was-intact.md) left no trace.
And [a paused machine or a fast clock](bugs/paused-machine-was-intact.md) let a window end in a time in which nothing was recorded. All three needed something new in the stream. [R38](../docs/protocol/time.md) is the rule.

## Where new notes go

| Place | Result |
|---|---|
| A new kind among the notes | Tried. Both earlier verifiers drop all of a batch's notes for an unknown kind, and turned `open` into `intact`. |
| A new header or label | Servers, relays and every stored format would change, for something that only readers need. |
| After the padding's first zero | Chosen. Earlier readers stop there, and gave unchanged verdicts. |

## Sources

Each batch names its own sources, so that one batch can be shown alone. A table for each epoch would be smaller, but a lost first batch would cost all of the epoch's labels.
Tagging the source with its entry would have changed the tag, and only guards the batch that is still open.

`BenchmarkOrigins`, for a batch of five entries with names of 25 bytes, on a busy machine:

| Sources in the batch | Bytes, of about 1,760 | Sealing | Opening |
|---|---|---|---|
| one | 34 | 270 ns | 65 ns, and no allocation |
| three, in turn | 96 | 850 to 1,020 ns | 290 to 340 ns |

`BenchmarkOneBusyHost` took 4.3 to 4.8 µs of processor time for an entry before the sources and 4.4 to 4.8 after, and 4.2 to 4.8 before the uptime and 4.2 to 4.9 after, in three alternating runs each. That machine was too busy to show less.
Entries that are given to the host itself have no source, and pay nothing. The names are those that findings already had. Names such as `file:/path` were proposed, but one thing would then have had two.
Unlike those of findings they may be any printable UTF-8, or two files with Cyrillic names would look alike.

## Inputs

The first plan was a list of inputs with a state for each, from which the reader would work out the absences. But the list comes once a minute, can lack room on a full disk, and means nothing to an earlier verifier or to an audit.
The note that an input is unreadable already has all that: it repeats, reaches back, always has room, and sets the header's flag. So an absence is that note, and a later note only adds its cause. The list is for the report.

- **Only RELP needs its sender by default.** Its clients are daemons that stay connected. `logger` and HTTP clients come and go, and would have kept hosts unready for ever.
- **The spool remembers that it had one.** Otherwise a restart of the emitter would have hidden a stopped daemon. It also mends the window after a restart, which was `intact` although rsyslog came back 28 s later.
- **A silence counts from its last entry,** and not from when it became too long. That is known only later, so the list says how long an undecided silence has lasted, and a rebuild reads on. Without that, a short window
  was `intact` where a longer one showed the finding. A window that ends in a silence which is still undecided at the time of the rebuild is `intact`: the other choice would open every recent window of a quiet input.
- **A rebuild reads 25 s past its window.** At first it read one epoch past, as before. One run in thirty then found a window `intact` at the very start of an absence: that epoch was short, and ended before the first note.
  A flood can make epochs short, so the same held for any input that is held back.
- **A missing input opens windows until it is retired.** A finding alone was considered. But a file that is configured again is then sealed late, just as an unreadable one is.
- **Only unreadable and slowed times are folded.** The other notes stand at the exact place of a loss. Streams without later notes are not folded, so that old evidence gives its old report.
  An audit cannot tell notes apart, and folds all that come within 15 s of each other. Before that, one missing file made 42 of its 46 rows.

## Uptime

The design was to seal, beside each checkpoint's receipts, the uptimes of its offer and of its answer. That fails for the end of a run: no checkpoint follows the last minute, so either a pause in it goes unseen, or every stopped host's last minute is open.
But the emitter gets receipts for every batch, and the reader believes its uptime anyway. So it seals the servers' time for its latest save, of whatever kind. That is 30 bytes every three seconds.

| Question | Tried or considered | Chosen |
|---|---|---|
| What is doubt? | Only a proven pause. But whoever delays the network makes every bound too loose for a proof. | The end is open unless saves prove that the machine ran. |
| A quiet host's last save | Leave it to the next batch: a recent window is open for up to a minute. Use the investigator's clock as a bound: the verdict then changes with the moment of asking. | One empty batch. An idle host saves three items a minute in place of two. |
| Drift | A fixed allowance of 500 ppm makes outages of six hours open. | The lower bound is dropped when a later upper bound contradicts it. No constant is needed. |
| The clock | Go's monotonic clock can be slewed by a tenth. | `CLOCK_MONOTONIC_RAW` on the real machine. Any other has Go's, so the simulator and `synctest` work. |
| A steady error of under two minutes | Forgiven, as before, so that investigators do not learn to ignore `open`. | Open, if entries are left out. A window that lacks a minute of its entries is not intact. |

The hope had been that uptime would replace most of package `recording`. It cannot while streams without it must keep their answers, so it only adds doubt.

**What no rule can tell apart.** Four servers whose clocks jump ahead together look exactly like a paused host. A fault test with nine such clocks reported pauses, and its checker now allows them in that case alone.
A tester got the same from one site of four servers that was 15 s behind, when one of them was killed, and the last line then said flatly that the host had not been recording. It now counts pauses apart, and names both causes.
A later save that shows the offset falling back could take such a finding back. That was not built, since it is beyond three faults and errs towards doubt.

`swlab history` moves the servers' clocks in steps, each of which would be a pause, so its emitter seals no uptime. Its figures lack those 30 bytes.

## Why they stand in the padding

[The specification](../docs/protocol/time.md#r38-later-notes-only-add-doubt) has the exact rules.

Later notes stand after the first zero of a batch's padding. An earlier release stops reading there, and gives the verdict that it always gave. Before that zero, an unknown kind would make it
drop the batch's other notes, and say `intact`. They count towards a batch's fullness and its room on the disk (R4).
