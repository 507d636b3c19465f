# Waiting for liars

**Part.** Rebuilding.

**Subject.** A budget for the time that a server wastes.

## The problem

With seven honest servers up nobody waits for a liar. With three down as well, a rebuild needs the liars to make seven, and
an outside check saw small ones take 75 s and more. Its schedule did not repeat, so we set the case up by hand: 12 epochs,
one `garbage` liar, two `truncate`, three servers down. Six rebuilds took 11 to 20 s, and 23 to 30 s against six `garbage`
(load about 80). That liar repeats its answer 1,024 times, fast enough to earn more time, and for longer the busier the
machine is. We take that to be the 75 s, but never saw more than 30 ourselves.

Reading the code showed worse: only a timeout was remembered. So we wrote liars that answer after 9 of their 10 seconds, and
ran them on `synctest`'s clock against 448 epochs.

| three liars, three down | before | after |
|---|---|---|
| list phantom epochs, then show nothing | 38 min | 27 s |
| list phantom epochs, then hang up | 116 min | 109 s |
| send too much, unless asked for one epoch | 134 min | 27 s |
| five liars list phantom epochs | 200 min | 135 s |
| five liars claim 200 lives, and take 1 s for each answer | 13 min | 64 s |
| repeat their shares once a second | 44 s | 104 s |
| no liar matters: the only four holders take 9 s for each answer | 81 s | 81 s |

The real `garbage` cases now take 10 to 11 s, and 10 to 21 s with six: an empty answer, repeated, is silence, and silence gets its 10 s.

## Options

Only the last was built.

- *A deadline for the rebuild, or a shorter patience.* It drops the slow honest holder, who is the case that matters most.
- *Drop a server at its first wrong answer.* A thief's tickets get unsigned headers past honest servers. With thousands of
  such epochs he could have the four holders of a later life dropped.
- *Earn time back with good answers.* Then a liar alternates, and the cost grows with the stream again.
- *Two accounts of wasted time.* What a thief can cause goes on the first, and costs only the right to have one's outlines
  followed up. At most three servers lose that at once, so one of four holders always keeps it, and once it has shown a signed
  header the other three are asked for their shares. What no reachable honest server does goes on the second, and ends in
  being treated as down. Time is counted as a set of 10 ms ticks, so that 48 questions that fail together count once.

The price: a server that fails for a minute in all is not asked again in that rebuild, where it used to come back after a
pause. docs/threat-model.md has the bound, and what it leaves out.

That price turned out too high, and the second account is gone: see [no epoch costs another](no-epoch-costs-another.md).
