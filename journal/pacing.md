# Giving way to live writes

**Part.** Keeping.

**Subject.** Giving way to live writes.

**Status.** Stands.

## The problem

Three servers that return at full size have 30 million entries each to fetch, and the seven that stayed must serve them
while every one of those seven is in every quorum. In [the first runs](real-machines.md) the return cost far more than the
absence. Figures here are single runs on ten 8-core servers at 2M entries a second, with servers 1, 4 and 7 lying for 15 s.

At 1ddbc9b p99 was 479 ms, and 929 in the worst second. Worse, **two of the three repaired nothing** in the 30 s that
followed, and each turned away 360,000 or more of the offers that emitters resent. Profiles showed why.

| Where | Cores | On |
|---|---|---|
| a server that stayed | 0.5 | comparing the returning servers' lists of fragments with its disk |
| a server that returned | 0.9 | reading the same 40,000 outlines from its disk for each of nine peers |
| | 0.9 | nine signature checks for each checkpoint that it already held |

All other work stopped for 100 ms whenever the process used over 42% of its cores. At full load that was always, on a
server that was catching up, and on the others it came and went: a hundred workers waited, and then all ran at once.

## Work that need not be done

- **A server that is level with six ready peers does not follow one that is behind.** Any six lists are enough
  ([catching-up.md](catching-up.md)), and the mark stays, so that peer's list is read once, when its epochs are whole.
  Our first idea was to go by six peers *saying* that they are ready. Three liars could then have kept a server from ever
  reading the honest lists that it needs. So it goes by being level with them.
- **Each stream remembers the outlines of its three newest idle epochs.** Nine peers then cost one read.
- A restarted server reads its newest checkpoint back, and checks only the links that differ from it.

## A rate, not a switch

| Option | |
|---|---|
| Off and on, by a threshold (until 3e77d67) | Bursts when on, no progress when off. |
| Threads of low priority | Go has no priorities. A starved thread would hold a processor of the runtime, and locks that commits need. Not built. |
| A few workers at a time | A liar that reads slowly keeps one. Not built, though each peer has since got [a limit of its own](waiting-for-liars.md). |
| **One rate, following the cores to spare** | chosen |

Every 50 ms the rate becomes what was used plus what would bring the process to half of its cores. It grows by a fifth at
most, and falls by 30% after a slow commit. It never goes under an eighth of a core, and does not apply while nothing is
being written. Each caller waits in one place, so a liar with 512 connections gets one turn. Resent offers are no longer
refused when the server is busy: their answer is delayed, which is what stops the emitter.

At 3e77d67, which also has the first of the [cheaper write path](one-machine.md), p99 was **212 ms**, and 272 in the
worst second. No offer to server 1 was refused.

## What it costs

Catching up is slow. At bcc5b8b they were ready 97 to 113 s after
their return, the first 40 of them at full load. That is seven times the absence, against a target of half of it, which at
this size on 8 cores stays [out of reach](resend-or-repair.md).

With no load at all they repaired only 450,000 entries a second, on two cores. Eight epochs at a time could wait for a
commit, and small commits are 12 ms apart: 667 epochs a second, which fits. The bound is now in bytes; that was not measured again at full size.
