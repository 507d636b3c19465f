# Where each host's part of a search ends, and what counts as a loss

**Part.** Rebuilding.

**Subject.** Each host's own end of a window, and the findings over which a search does not exit with 0.

**Status.** Partly replaced by [a wait before a proof of absence](bugs/just-killed-host-looks-idle.md).

## The problem

The invariant is that a search which exits with 0 and no hit has missed nothing that its user meant. An independent tester killed one emitter, and emptied
another host's log 20 s later. A minute after the kill, `search --since` was `intact`, and named neither. [The first design](search.md#where-a-window-with-only-a-beginning-ends)
had one end for the whole fleet, and the killed host had set it.

## The end

| Option | Result |
|---|---|
| One rebuild without an end, whose open tail is excused if it is recent | Not built. It would take away the census and the second reading. But the rules for an input that is held back at the end, for a decoy life and for a clock that jumps over the end all need an end. |
| Each running host's tail as a blind spot | Not built. Every healthy host would have one, and the killed one would be lost among them again. |
| Wait until every host has proven the present | Not built. Every search would take a minute. `--until` gives that to whoever wants it. |
| Each host's own end, and "running" as before: a seal within 90 s | It names the wiped log, and not a host that was killed 61 s ago. |
| The same, but "running" means an epoch that began within 70 s | Built. It failed the tester's script at its first run. We had reckoned that the first epoch lasts a minute, but its length is drawn at random, so the kill can fall just after a turn. |
| The same within 60 s | Not built. A host whose turn is on its way would be `open`. With saves of a second, one in sixty is in that state. |
| **Within 60 s, and ask again about hosts between 60 and 70 s, until their epoch has come or is overdue** | Chosen. A host that has been dead for a minute is always named, and one that was killed sooner is named once its turn is due. |

We feared that an end just before each host's last seal would often be unproven, since the saves that vouch for it come later. Twelve hosts, idle or writing a line every few seconds
to a minute, were searched 295 times in 150 s, and every search was `intact`.

A host that was killed in its current minute and one that has had nothing to log have sealed the same bytes. The search claims neither: it gives each host's end, and names the oldest.

## What is read beyond a window

Hits are shown from beyond the window in two cases: after an end that the search has chosen, and in a backlog. Only damage used to count there. Now every finding does, except those that
speak of the reading's own edges, which nobody has asked for. A finding that spans the two readings is listed once.

## Losses

A rebuild's verdict speaks of what was sealed, and stays so. A search answers "did this happen?", so it is `open` over entries that were refused, or that an input has lost or dropped.
A trouble counts as a loss unless it is known to be a delay, so one that is added later errs on the safe side.
We first counted every `dropped` too. But a pipe's last line without its newline has that finding, although all that came was sealed, so that one is a blind spot and no loss.

A stop is no loss, since files and senders keep their entries, and the search reads that backlog. If no host is running, the window gets no end, and a host's last stop is a blind spot with exit code 0, as in a rebuild.
