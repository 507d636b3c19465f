# What liars can cost a rebuild

**Part.** Rebuilding.

**Subject.** Each rule by which a rebuild bounds the time and the memory that liars can take, and what none of them bounds.

**Status.** Stands.

[The page on limits](../docs/limits.md#what-liars-can-cost-a-rebuild) has the totals.

## How long liars can hold up a rebuild

While seven honest servers answer, a rebuild waits for no liar, except for a share of a signed batch that the others
cannot open, and for under a second at its start, for a signed end (R35). With fewer it has to hear the liars out. It cannot tell a liar from an honest server that a thief has made
slow, wrong or long-winded, so nothing that it holds against a server may lose an entry (R18).

| a server that | is | which means |
|---|---|---|
| has wasted 10 s on answers that failed, were wrong, or had nothing signed behind them | *doubted*, if it is among the three worst | Its word alone sends the rebuild nowhere. It is still asked for every share that is missing. |
| cannot show a signed checkpoint for the last epoch that it names in each life | *caught* | The same, at once, and however many there are. No thief can do this to an honest server. |
| ran out of time, and then does not answer a question that takes no work | *silent* | Whoever needs its shares waits another 10 s. After that it is down until it answers. |
| ran out of time with shares, and is caught or has given no statement | as good as silent | It is down for that host until it gives a statement and backs it. |
| ran out of time with any question about a host, or has wasted 10 s on it, while seven have given statements and no more than three have run out | *out of time* | Its listing is not waited for before it is asked for a share, and a slow try for shares is not repeated. In an audit, in a second reading of an epoch, and in a round's second try at that host, it gets only twice as long as the others took, and up to 0.3 s more. |

Once [seven answers are out of reach](waiting-for-liars.md#when-seven-are-out-of-reach), the last three servers are not waited for either, except for shares.

Questions that run side by side count once, and the time that it takes to check an answer counts with it. So **a liar
wastes the wait for its statement, 10 s more, and the questions that are then under way,** however long the stream is and
whatever it lists. Shares that only it could supply are the exception: those are waited for in each epoch. A question has up to three tries. A try ends after 10 s, and the time that its bytes have earned at the pace of the
link. [One account](one-account-for-waiting.md) bounds the sum of all these waits.

**In a run over many hosts, the count is shared.** One host adds at most 10 s and 4 MiB to it, so a thief needs several.

| in a run, a server that | which means |
|---|---|
| has wasted 20 s | It is doubted for all hosts that follow. It is still asked for missing shares, but gets only twice as long as the others took, and up to 0.3 s more. |
| is only needed to make seven, and answers over 250 ms later than three times the fourth did | The time that the run loses by waiting is counted. Waiting is free while other hosts stand in line for memory. |
| has cost a second in either way, once all servers together have cost 40 s | It is doubted too, so liars gain nothing by taking turns. |
| is waited for because it may have a signed end (R35), for over three times as long as the fourth statement took | That time is counted apart, and leads to no doubt. Once it comes to 10 s, a server that has cost a quarter of a second of it is asked once for a list of all its ends, which is awaited for 5 s. So is a doubted one. It is then waited for only where that list claims more than the others. Without a whole list, it is waited for at each host. |
| has wasted 1 s on ends that it listed so and did not show | The others are asked for their lists, and it gets 5 s to show all its ends that fewer than seven list. Until its list is renewed, after 1,000 s, only what is signed of those counts. An end that it has not answered for is asked for in its host's turn. |
| has sent twice the statements and outlines that the fourth most talkative has, and 32 MiB more | It is not asked for those until the others have caught up. |

A doubted server is still asked for its statement and its outlines, and counts among the seven if it answers about as soon as the others.
One second in a hundred is forgiven. At the end of the run all names are cleared once, except for the hosts at which a server was out of time, with at least 10 s more to lose, and the incomplete hosts are tried
again for as long as half of them come out complete. So with three liars and three servers down, a run returns its entries after about a minute's
waiting, calls those hosts incomplete, and says which servers it gave up on.

**An honest server that is so slow looks the same, and no rule can serve both.** With three down, a complete answer needs the word of each of the other seven
about each host. A liar can give that word truly, as slowly as an honest server would. Whoever waits for the one waits for the other, for a time that grows with
the hosts. By default a run stops waiting, and `--patience` scales all of these times. With 40,000 small hosts, the default is enough for a server that is always two seconds behind.

What is not bounded, because an honest server may need it:

- Shares that are needed and then delivered can take their 10 s, and what their bytes earn, every time. Slow holders are never given up on. A liar
  that does the same is a slow server whose answers were needed.
- With three more servers down, liars can add what a distant server would: a quarter of a second or so to each of a host's three steps, on top of three times
  the others' time. Up to 4,096 hosts wait side by side. Liars can also use up the second in a hundred that is forgiven.
- Where a signed batch of a host that is rebuilt alone lacks shares, every server that may have one is asked and heard out, doubted or not. Liars can use
  that to stall, and to have bad signatures checked, in each epoch that honest servers alone cannot open. Once the run's account is spent, they get only about as long as the others for that.
- Each of the waits for signed ends is free for three times as long as the fourth statement took, and up to 0.1 s more among many hosts. Liars can use that time for every host.
  To show a listed end that the host has really signed, and that fewer than four others reach, is free as well. It takes 0.35 s more at most.
- Any machine can send packets that nobody asked for, and fill the investigator's link with them. That is for a firewall.
- A thief's epochs cost the time that it takes to read them. One that is too large for one answer is read in slices, of
  which a server may cause as many as the largest honest holding would: 24.
- A life that a server names, and claims no epoch of, has nothing signed to show. Four liars can have any number of those searched. Four
  that name true heads can also stall in every epoch below them.

Up to 256 epochs are read on a claim about a window that did not bear checking, if that is the only way to hear seven
servers. Beyond that the rebuild does without up to three such servers, and is incomplete. So a thief who has planted that
many misleading epochs can make a window incomplete for as long as three servers are silent. Its entries still come back,
and a rebuild of the whole life does not depend on such claims.

Doubting a server can make a result `incomplete`. It never makes anything valid, absent or damaged.

An honest server has to list at least one epoch within the 10 s, or it is down as far as that page of 2,048 epochs is
concerned. It reads a thief's epochs one at a time, in proportion to their size, and sends what it has every second.

## How much memory they can make a rebuild take

No answer is kept beyond 6 MiB, no outline beyond its share of a thousand spans, and no header or entry without being
counted. Each host waits for a share of the memory that suits its size, and what does not fit there waits for a loan that the hosts take turns at.
Large statements come out of a room that each server has for itself, and what waits for the disk out of one that all hosts share. That keeps a rebuild, or a `rebuild --all` of up to 4,096 hosts at a time, within 1 GiB
([measured](many-hosts-at-once.md) on an earlier commit, which was not recorded).

The price is paid by the thief's own entries. Of one epoch, a rebuild opens as much as the protocol allows an epoch to have,
in the order of the batches, and as much again for a checkpoint that carries seven receipts. Signed batches beyond that are
left shut, and reported as altered. They still compete for their positions, so no rival wins by being small. What the host sealed before the theft comes first.
A host that goes on writing after its memory was copied competes with the copy for that room. If its batches may have been crowded out, the epoch is read once more, and
one chain gets the second bound to itself: that of the receipts file, or else the one that the next checkpoint names, or else all under the checkpoint that was saved.
Where the copy has written under the host's own checkpoint, and nothing names the host's chain, there is a fork. What was left shut of a fork is then read part by part, and exported apart as well.
