# A stall costs its length, also beside liars

**Part.** Saving.

**Subject.** Why three liars blinded every rule for overloads, and what made a short stall cost more than its length.

**Status.** Stands.

## The problem, and how we knew

With three servers lying, the fleet's relays carried 15 to 18% more entries than its hosts wrote, against 10% before. In [the worst run](where-the-time-goes.md) the quick servers
were seconds ahead of the weak one, and asked their peers about 10,000 records a second. The horizon, the bound on what is begun and the declining of hedges should each have prevented that.

All three went by **the seventh quickest ping.** A liar that signs and drops reads at once, so the seventh of ten was the fourth of the honest seven. The load in force had the same hole, since those
liars said that they were idle. The scale model had only killed its three servers, and so had never shown this. It now plays that lie.

## What was built

The figures are from the model, with 150 hosts, two relays and three liars, one schedule each. *Stall* pauses one needed server for 400 ms, where the usual p99 is 143.
*Weak* gives one needed server four fifths of the others' link, and has 1.6 times the load for four seconds. Each row adds to the one before.

| | Stall: p99 over 3 to 5 s, ms | Weak: p99, ms; entries saved a second at the peak |
|---|---|---|
| Before | 773 | 1,972 |
| A slower server counts as far as saves are late; a queue that has leapt is no load; the linger is a quarter of the delay | 1,063, and 1,392 in another schedule | |
| The linger is two thirds of the delay if the servers ask for the longest; probes earn none in a stall's first second | 691 | |
| A vote's age counts only up to the last save; peers that store nothing count as away | 637 | 1,919; 8,900 |
| **A copy that is saved at once passes over nothing** | **601** | **1,030; 10,600** |

The stall's windows differ in length, so the worst second is the fairer figure: it went from 809 ms to 694. These have the same window before and after.

| p99, ms | Before | After | The stall and the usual p99 |
|---|---|---|---|
| One stall of 150 ms | 352 | 250 | 293 |
| A stall of 250 ms every three seconds | 504 | 399 | 393 |
| No stall, and 120 ms between sites (before: three dead, and 200 hosts) | 562 | 325 | 325 |
| Three of ten healthy servers begin to lie | not played | 150 in that second | 143 |

The bound on what is begun allowed the saves of the last half second. After a stall that was, by arithmetic, below the load if a save takes 400 ms. It now allows 0.8 s of the last two seconds' rate.
The model's relays are too small to show that gain. `TestARelayGainsOnItsBacklogBehindAStandingQueue` does, for a stall of 300 ms beside saves of 400. A longer stall still closes the bound for a moment.
That test first had a standing queue of 700 ms, behind which the relay was still 10 s behind after 20 s. **That is left:** a relay regains its share slowly when saves take nearly as long as the bound allows. The test now has 500 ms.

A declined hedge has still cost the host and the spare all its bytes, and a third of the real fleet's batches were hedged. A decline now stands for later batches for a second. In
`TestNothingGoesTwiceOverAFullLink` that leaves under a tenth, where the limit was half. The loudest host's window was just its own rate, so it never gained on a backlog. It is now twice that.

## On real machines

These are single runs of the whole fleet on different clusters, with other changes besides, so they do not compare commits. While three servers lied, relays carried 7 and 9% more entries than were written, which is what they did before the fault.
Servers asked about up to 1,000 records a second in one run, and about none in the other. One still had a p99 of 12 s over the whole run, and the other 1.4 s. The first was our own doing: see below.

## What failed, and our wrong guesses

- **A bound that began only once a relay's saves took a second,** and then aimed at half that. It was to leave a healthy fleet alone, and passed every test of the model, whose two relays enter it together. On real machines
  at least four of forty entered it. The others kept a long queue standing, so those four fell from 4,500 batches a second to between 400 and 1,100, and stayed there. We read that cause from their counters, and had no trace of the bound itself.
  All relays now have one bound. With that went a test that a stall of 500 ms closes nothing, and the most that a lagging server may be sent in its test rose from 450 offers to 550.
- **The first three changes together made a stall worse.** The raised load had also been what kept questions quiet. Liars answer every question so that it decides, and each decided one earned four more.
- **A linger of a quarter of the delay, always.** On a link that is really too narrow the p99 doubled, from 3,982 to 8,048 ms. Small batches take more bytes.
- **We judged lateness by the newest saved offer.** Beside liars, a copy of a saved batch needs only four honest receipts and comes back at once. So the first hedge that passed made the relay look idle, and let all others pass.
  It now counts the unsaved offers, and takes their age as if they were saved in order.
- **Having a server's pings say whom it waits for** would be exact. It changes a message that older relays and hosts read, so it was not built.
- **A linger that starts at 85% busy.** In the real fleet, the servers above 82% had standing queues and those below 78% had none. So 80% stays, and the linger falls only as servers get cheaper.

## What is left

- A server that was too slow, and that saves did without, has up to 360 ms of reading to do when it becomes needed. In the model it also goes on pulling its replay, since the model's load is not heavy enough for that to stand back.
- Beside liars, one overloaded server makes the load 254 and never 255. Hostile relays could otherwise feign that word, by leaving three honest servers without work. Hosts are then less patient with their relays.
- A thief with eight hosts on an otherwise idle relay, and a liar, can have it decline hedges for a few seconds.
