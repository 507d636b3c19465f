# Every caller pays

**Part.** Keeping.

**Subject.** Every caller pays: connections, memory, processor time and disk.

**Status.** Stands.

All figures here are from one busy machine of 32 cores, with a load average between 40 and 180. They show what is bounded,
and not how fast anything is.

## The problem

The lab's liars only answered questions. Attacks by hand at d5a6eaf showed that each of these stopped the main job:

| | |
|---|---|
| 9,000 silent connections, with three servers down | nothing saved for 120 s |
| 16,000 honest emitters, and a server that woke from a pause | it ran out of files, and died |
| unsigned 4 MiB frames | 16 GiB in 33 s |
| one host at the default rate | all ten disks full |
| 36 MB of batches that chained to nothing | 488 s of processor time |

The server had eleven limits, each added for one case. None knew of the others, and refusals were free. So R26 and R27 are
one package, `internal/budget`, with one rule for things that are held, one for time, and one for the disk.

## Connections and memory

| option | |
|---|---|
| A limit for each address | Not built. 16,000 honest emitters may share one, and so may the attacker. |
| Refuse newcomers when full | What we had. Whoever comes first keeps the rest out. |
| Evict the oldest of all | Not built. A flood then turns over the honest callers too. |
| **Evict the stalest of the greediest** | Chosen. Equals never evict each other, so an honest surplus is refused and does not churn. |

Wrong guesses:

- *One account for each address is enough.* With unfinished 1 MiB grants coming from the same address, an investigator's
  handshake was refused its 2 KiB, and a rebuild ended incomplete. Strangers now have an account for each stage, and are
  never refused for what their neighbours hold.
- *An investigator can simply outweigh a host.* On a full server it evicted the one host that was writing. It has a reserve.
- *The pool's limit is enough.* Ten keys filled the 2.3 GiB of a default server with unfinished frames, and the other hosts'
  p99 went from 97 to 639 ms. A host's key may now hold 6 MiB, and the same attack takes it from 96 to 103 ms.
- *A frame can be charged when it is whole.* One that never ends was read for nothing, on 2.9 of 4 cores. Room for a large frame is
  now paid for before it is made: 1.9 cores.

The TLS library cannot be given a limit, and collects up to 256 KiB for one message. The socket under it therefore hangs up after
18 KiB that yield no data. What it can hold within that bound is part of [a connection's price](budgets-and-honest-hosts.md#one-price-for-a-connection).

## Handshakes

One costs about 0.8 ms, and comes before the key. Round robin between addresses protects everyone but those who share the
attacker's. With 1,500 connections in a loop such a host waited 1.0 s, and with 15,000 it would wait ten times as long.

| option | |
|---|---|
| Serve the newest first | Reasoned. It wins only while the attacker waits for its answers. |
| Puzzles | Reasoned. The attacker has more cores than a host. |
| Tickets from an earlier connection | No use to a new host, or to a peer that has restarted. |
| **A pass in the first message** | Chosen. It costs a third of a handshake, and is looked at only while strangers queue. |

Against 15,000 half handshakes from its own address, a new host then saved in 0.2 s. Against 15,000 connections with stolen
keys, on a server with room for 3,000, it took 1.4 to 4.5 s. There the queue for passes overflows, and honest callers get in by trying again.
A rebuild did not try again, and ended incomplete in six attacks of six. `wire.Client` now does.

A peer's pass is checked outside any line. Until a peer has shown its own once, a forgery in its name costs a signature check
that nobody pays for. That is about what accepting the connection costs.

A first version made a stranger queue twice, and a simulated fleet of 16,000 took 28 s to connect. It takes under 4 s on
eight cores.

## Processor time

The difficulty is the honest emitter that carries 2,500 hosts. After a restart it repeats 2,500 checkpoints, and looks like an attack.

| option | |
|---|---|
| A budget for each key that is large enough for it | A hundred stolen keys would have a hundred times that. |
| Charge the host that an offer names | Any liar has every host's checkpoints, and could run up their bills. |
| **A small budget for each life that the key carries** | Chosen. A life counts for one key only: the one that last brought a new share of it. |

Prices are fixed and not measured, since on a busy machine a clock charges the honest for the time of others. That misses
work which depends on what is stored. Liars' questions about a fragmented stream took 39 of a server's 124 s, at the price of a
plain look-up. Each fragment now adds to the price.

Pricing frames alone missed the cost of waking for them and answering: duplicates on 1,500 connections took 3.0 cores. With a
price for each burst that brings nothing new, they take 0.7.

Duplicates no longer count as backfill. When the line of backfill is full, each life has an equal part of it. Repair steps back for
backfill for a minute, and after that a tenth of the time, whoever sends it.

On the write path, with 50,000 shares a second from 10,000 hosts, three alternating runs gave 10.4, 12.2 and 11.6 µs a share before,
and 12.3, 12.5 and 12.6 after. A profile gives the budget 3% of the server's time, a third of which is the census of streams.

## Fragments

Checking the signature of a batch that begins a span does not help: a thief has the header key. An index of the spans would
make intake cheap, and leave the cost to repair and to rebuilds. So the spans are bounded, at 64 from offers, and a scan of them is
a constant. A batch that joins a span is always taken, which is why no order of arrival is refused for good.

## The disk

A fixed share of the disk for each host would waste most of it, as hosts differ a thousandfold. A fixed reserve for quiet hosts needs
to know who is quiet. Holding back a life that has written more than half of what is left needs neither: one flood leaves a quarter of the
disk, and a hundred leave a hundredth or more. What a life has written is kept in memory only, so a restart forgets it.

## Not bounded by the budget

The store's own memory is sized from the limit, and charged to nobody. A thief can swell it: by the index of a chapter that a
question makes it parse, by half a megabyte for each stream whose chain it breaks, and by the indexes of logs while rewriting is
behind. All three have bounds, but by arithmetic those could together pass the smallest limit. No attack of ours got there. The
kernel's socket buffers are not counted.

`test/callers` holds sixteen attacks to a limit of 512 MiB. The highest peak was 503 MiB, with 15,000 connections and a
collector that the machine starved. The collector's limit was then lowered by 16 MiB, and huge pages are not used below 1 GiB.
After that, five of the attacks with 15,000 connections peaked at 345 to 404 MiB.

What still hurts is what the allowances permit. With a hundred hosts writing the smallest batches at the default rate, on 15,000
connections to a server of four cores and 512 MiB, a new host took 18 s to save. With 1,500 connections it took 0.3 s.
[siege.md](siege.md) takes that up, on machines that the attacker does not share.

## Who gives way, in full

The specification has the short form of this.

| what runs short | what a server does |
|---|---|
| connections, memory | The greediest caller loses the connection that has gone longest without progress. A key that would be no less greedy itself is turned away, and told why. A host's key counts as one host for each life that it carries. Among equals, the oldest connection goes. Strangers who are still silent are counted apart from those whose handshake has begun, and the larger crowd makes room. |
| processor time | A caller has a little of its own. For more it waits in a line, with one turn for each caller. The hosts' line and the strangers' line get a small part of the machine, however many stand in them. |
| reads of the store | A read keeps an index and a buffer while it is answered, so a caller has only a few under way, and its other questions wait. Two more are kept for hosts of which it is reading nothing else, so that a thief's slow reads do not take them all. Investigators share some more, by the server's memory, and all their reads together have a bound. At that bound the grant with fewest goes first, and one with hardly any has the greediest lose a connection. |
| room in a commit | A life that brings little never waits. All that bring much share a few megabytes, in turn. |
| memory for offers that are not agreed | A life may take only a part of what is still free, so thieves cannot use it up. A backlog waits in its socket or its queue for as long as its life's earlier offers are being agreed. |
| time for votes | While the server is behind with syncing votes or storing what is agreed, all carriers wait. Offers that wait for peers do not count, so a thief's hold up nobody. |
| room for early echoes | Each peer has a fixed room, and loses its own oldest. Echoes with one locator do not displace each other. |
| questions about late echoes | They have a budget, or one stall would overload the cluster for much longer. First questions go first. Those that decide an offer are free. |
| disk | R27. |

Nobody can run up another's bill. A life pays only for the first copy of its own records, once, with its vote. Whatever is repeated, refused or
invalid is charged to the key of the connection that brought it, whichever host it names, and a question to whoever asks.
A server's work goes by the batch, and an allowance by the byte. So a life pays for only a few hundred live batches a
second, and the key pays for storing any more. They are not refused, but wait in the hosts' line.

**Behind a relay.** A relay cannot check a ticket, so one stolen host can make it carry any amount of junk. Nothing that one stream does may
hold up or end a connection that it shares, be that a relay's or that of an emitter with many hosts. So a server keeps a **tab** and a **queue** for each stream of a connection.
The tab has a host's own processor time, and ever less of it once the relay has used half of its own. Whatever has to wait does so in its stream's queue: for the disk, for a commit, for room in one, or until the hosts' line has paid
what is beyond the tab. When that queue is full, the stream's requests are refused unread. Large queues share some room, in which the one that has lately held most gives way, as at a relay. All streams of a key share its one turn in the line.
A connection does wait while eight streams are having their first checkpoints on it opened, so that a whole fleet's backlog stays in the sockets after a restart. A stream can take one of those places, once.

A relay may ask nothing but to store, and what is held. It forwards only the enrollment that opened a host's connection, so no host can run up another's tab. Its
own terms are fixed, and do not grow with the lives that it names. A host's key gets a thousandth of those terms for each life that it carries, so a relay
gains little by passing its hosts' shares on under a stolen key. A server hangs up on a relay that its cluster file no longer lists.

A connection has one flat price in memory, which covers all that it can keep while it is idle. Only large buffers cost more, and
bare connections cannot take the room for those. The store's files, the peers, the relays and the investigators have reserves that no crowd of hosts can use up.
Relays may also use what the hosts leave free, and give it back as hosts arrive, so they cannot keep out a host that comes directly. While strangers are
queueing, a caller that shows a **pass** in its first message waits behind none of them, even at its own address. A pass
admits nobody: it only says in which line to wait.

A batch is refused if a neighbour is held and it chains to none. One that would begin a 65th span of its epoch is put off,
until the holes before it are filled. So what a batch costs has a bound, and an honest host, whose batches always chain,
is never refused for good.

The rule holds in all directions. An emitter, a peer or a rebuild takes only a few large frames from one server at a time,
and parses no cluster file that the authority has not signed.

## R26 and R27 in detail

[The protocol](../docs/protocol/budgets.md) has the rules and their reasons. These are the details that it leaves out.

| what runs short | what a server does |
|---|---|
| connections, memory | The greediest caller loses its idlest connection. A key that would be no less greedy is turned away, and told why. |
| processor time | A caller has a little of its own. For more it waits in a line, with one turn for each caller. The hosts' and the strangers' lines get only a small part of the machine. |
| reads of the store | A caller has only a few under way, and two more for hosts of which it is reading nothing else. Investigators share some more, and the grant with fewest goes first. |
| room in a commit | A life that brings little never waits. The others share a few megabytes, in turn. |
| memory for offers that are not agreed | A life may take only a part of what is still free. When the room is full, the life that holds most gives way. |
| time for votes | While the server is behind with its own work, all carriers wait. Offers that wait for peers do not count, so a thief's hold up nobody. |
| room for early echoes | Each peer has its own, and loses its own oldest. |
| questions about late echoes | They have a budget. First questions go first, and those that decide an offer are free. |
| disk | R27. |

Nobody can run up another's bill. A life pays only for the first copy of its own records. Whatever is repeated, refused or invalid is charged to the key of the connection
that brought it, and a question to whoever asks. Beyond a few hundred live batches a second, the key also pays for storing a life's batches, which then wait in the hosts' line.

**R26 behind a relay.** A relay cannot check a ticket, so one stolen host can make it carry any amount of junk. Nothing that one stream does may hold up or end a connection that it shares.
So a server keeps a **tab** of processor time and a **queue** for each stream of a connection. Whatever has to wait does so in its stream's queue, and when that is full, the stream's requests are refused unchecked.
A connection does wait while eight streams are having their first checkpoints opened, so that a fleet's backlog stays in the sockets after a restart. A stream can take one of those places, once.

A relay may ask nothing but to store, and what is held. It forwards only the enrollment that opened a host's connection, so no host can run up another's tab. Its own terms are fixed, and a host's key
gets a thousandth of those for each life that it carries. A server hangs up on a relay that its cluster file no longer lists.

The store's files, the peers, the relays and the investigators have reserves that no crowd of hosts can use up, and relays cannot keep out a host that comes directly. While strangers are
queueing, a caller that shows a **pass** in its first message waits behind none of them. A pass admits nobody: it only says in which line to wait.

A batch is refused if a neighbour is held and it chains to none. One that would begin a 65th span of its epoch is put off until the holes before it are filled.
So what a batch costs has a bound, and an honest host is never refused for good.

The rule holds in all directions. An emitter, a peer or a rebuild takes only a few large frames from one server at a time,
and parses no cluster file that the authority has not signed.

**R27. A host's flood costs its own allowance.** The cluster file gives each host an **allowance**: bytes a second, and a
burst. A batch counts as its ciphertext and 512 bytes, and a checkpoint as 8 KiB, which is four times what they take on one
server's disk. Beyond its allowance a life is refused with a code of its own, and takes up again as the allowance comes
back: it is slowed, never silenced. A server adds five seconds to the burst, and gives backfill a second burst, so it never
refuses the live offers of an emitter that paces itself.

Once less than a quarter of a disk is left, a life that has lately written more than half of what is left is **held back**,
and is not repaired either. The less is left, the lower that bar. So the hosts that write most stop first, and any number of
them stop with room to spare for the others. The same goes for the logs that wait to be rewritten. Their last quarter is kept for trickles of small records. A record counts among those logs
from when it is let in, and a trickle counts as written when it is judged, so that many lives together do not overshoot the bar. A life that has lately written at most 256 KiB may use half of that quarter for a larger record.

After any fault every honest server becomes ready again by itself (R24). One can [stay behind on a life that it holds back](bugs/held-back-life-is-not-repaired.md). `status` then says why.

A **refill** is the fetch of an epoch that four peers have put in doubt ever since their first lists, and so held when the server came back. It does not count as something that the life has
lately written, and is held back only once less than a sixty-fourth of the disk is left. So a disk that held the data before takes it again.
