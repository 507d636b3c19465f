# Waiting for liars

**Part.** Rebuilding.

**Subject.** A budget for the time that a server wastes.

**Status.** Partly replaced by [no-epoch-costs-another.md](no-epoch-costs-another.md) and [one-account-for-waiting.md](one-account-for-waiting.md).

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

## When seven are out of reach

From four honest servers beside three `mixed` liars, a round of six small hosts took 47 and 53 s. A trace showed why. Each step gave each liar a fresh 10 s: the statement, the listing,
an epoch that it had boasted of, and an invented life. The round's second try then did it all again. Yet the first liar to fail had already made the host incomplete.

Now a step goes on without up to three servers once seven answers would take one that is down, or one that has used up its time. They are still asked for every missing share.

| Six small hosts, three servers down | Before | After |
|---|---|---|
| One try on a simulated clock; the liars stall at three different steps | 40 s | 10 s |
| The same at two steps | 30 s | 10 s |
| Real processes, `mixed`, both tries | 47, 53 s | 24, 28, 31 s |
| The same for ten hosts, which have to be listed first | 47 s | 38 s |
| Real processes, `slow`, both tries | 29 s | 29 s |

What is left is about one patience for the list and one for each try. An honest server that is paused is owed the same. Servers that cannot hear their peers also wait 3 s before they give key shares (R28).
Liars who answer truly and just in time are not affected by this rule, and have the run's allowance as before.

*A wrong first version.* It took any server without a statement for down. A holder that had lost one connection then left three that named the life, which was set aside with all its entries.
We found that by reading, before it was merged. A server now counts as down only after all its tries: see `TestAHolderThatFailsOnceLosesNothingWhenSevenAreOutOfReach`.
For a like reason the rule is not used where four servers must name a registrar's enrollment.

*Not built.* The second try could doubt from its start those that stalled in the first. Liars would then take turns, and a distant server that was paused would lose its second chance.

## Where the rest of the time goes

We traced five rounds of six hosts with 100 entries each, on a busy machine, with three servers down and three `mixed` liars. They took 24 to 46 s. Nearly all of it was waiting for one liar, who might have been an honest seventh.

| Wait | Seconds | In how many of the five |
|---|---|---|
| For the list of hosts | 10 | 3 |
| In the first try, at whichever step a liar stalled | 10 | 5 |
| For key shares, by their length those of servers that were calling their peers (R28) | 3 | 3 |
| For liars to back an invented life, in each try | 1 to 2 | 5 |
| In the second try, for a statement | 10 | 5 |
| In the second try, once more, over the invented life | 11 | 2 |

The last was needless. The stalled liar had come back, so seven seemed in reach again, although the host was `incomplete` already. Now no step waits for the last three once a choice has rested on fewer than seven statements, and some server has had its time.

| | Before | After |
|---|---|---|
| `TestALiarWhoComesBackDoesNotLetAnotherStall`, on a simulated clock | 23.1 s | 14.1 s |
| Real processes, alternately, each with all 600 entries | 44, 37, 32, 31, 32, 38 s | 27, 36, 39, 37, 29, 38 s |

So the usual round is no faster, and six runs cannot show that the worst is. What is left is three times the patience, for the list and the two tries, and up to 10 s more. `--patience` scales all but R28's part.
Liars who stall only after their statements, and come back, can still take a turn each. The run's allowance bounds that at about a minute. To wait less would call hosts `incomplete` behind an honest server that is paused for a few seconds.
