# One allowance for a run

**Part.** Rebuilding.

**Subject.** What liars may cost a round, and why a slow honest server cannot be told from them.

**Status.** Stands.

## The problem

With three servers down, every host needs three liars to make seven. [A run remembered](many-hosts-at-once.md#what-is-held-against-a-server) what each server had
wasted, and still liars could slow it without bound, while an honest server that was over a second behind was given up on. We wrote a test for each
way, on the test's clock, with 200 hosts and so few at a time that they take as many turns as a fleet.

| Three liars, three down | before | after |
|---|---|---|
| answer truly, 0.95 s behind; 100 turns | 190 s | 71 s |
| the same, 0.5 s behind | 100 s | 86 s, of which 40 s are what a distant server may cost |
| take turns at being 2 s late | 73 s | 57 s |
| back their statements, and then stall on a share that is missing | 76 min | 76 s |
| the same, and give nothing after 9 s | 15 min | 50 s |
| list a megabyte for each host; bytes from one liar | 184 MB | 35 MB |
| *an honest server, 1.5 s behind; 10 turns* | *39 hosts incomplete* | *none, in 30 s* |
| answer truly after 9 s | 31 s | **49 s** |
| are silent, except to the question that takes no work | 31 s | **52 s** |

The last two rows are the price: whoever waits longer for the honest server also waits longer for them.

## What cannot be had

A complete answer needs the word of all seven about each host. A liar can give it truly and slowly, and is then the same as an honest slow server in
every byte and every moment. So a rule that bounds the one gives up on the other. All that can be chosen is where the line lies, and how much delay costs nothing.

Nor can the bound be strict. Servers are at different distances, so some delay for each step has to be free, and steps grow with the hosts. It is a quarter of a
second, and 4,096 hosts wait side by side, so it limits a round to some thousands of hosts a second. No machine that we have tried proves so many.

## What was chosen

- **Count the time that the run loses, not the time that somebody waits.** Before, one waiting host among a thousand was charged in full, and so the charge needed a
  second of slack, under which liars could stay. Now a wait counts for its part of the jobs, and for nothing while other hosts stand in line for memory.
- **One allowance of 40 s for all servers together,** and 10 s more for the second try. It was 20 s for each server in each try.
- **4,096 hosts at a time, not 1,024,** so that 40,000 take ten turns. That pays for a server which is two seconds behind.
- **A server that has wasted time on several hosts is hurried over missing shares too.** It is still asked, and gets twice what the others took.
- **Statements and outlines are measured against the fourth most talkative server,** which liars cannot raise. At most three servers can be above that.
- The round says whom it gave up on, so that its user knows to raise `--patience`.

Not built:

- *Not asking a wasteful server for missing shares at all.* That is a strict bound. But a thief with two hosts could then have three of the only four
  holders dropped for the whole fleet. Trials that win a server its place back either let a liar alternate, or take minutes to forgive a restart.
- *Slowing the reading of a talkative server.* A thief's swollen outlines would delay other hosts' answers from honest servers, and so make those hosts incomplete.
- *Hurrying for one host alone.* A thief's slow epochs could then cost the true ones their holders in every attempt. In a round, a rebuild of that host alone is the way out.

## With real processes

Hosts of four entries, on a 32-core machine that other work kept at a load of 30 to 200, so these single runs say only roughly what liars add. With ten honest
servers, 40,000 hosts took 21 and 25 s, and 2,000 of them 3 s. With liars, every host came out incomplete, and no run took over 811 MiB.

| Three liars, three down; the whole round, s | 2,000 hosts | 40,000 hosts |
|---|---|---|
| `mixed` | 61 | 80, 81 |
| `overflow` | 38 | 107, at a load of 200 |
| `slow` | 56 | 97, **127** |
| `slow`, with the servers that are down asked less often | | 86, 95 |

One run added over 90 s. Each job asked each of six servers that were down or silent again after 50 ms, which was our best guess at the cause. In a round that pause is now up to 850 ms.
The aim of 20 s is missed on purpose: it would give up on an honest server that is one second behind.

## Wrong guesses

- Our test servers took their delay for each part of a question, so the first test of a distant server showed one that was twenty times too slow.
- 4,096 jobs that had all begun had 40,000 goroutines, and scanning their stacks took 18% of a round of small hosts. Jobs now wait at an entrance
  while 512 stand in line for memory.
