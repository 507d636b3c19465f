# Trade-offs, on a fifth of the fleet

**Part.** Saving.

**Subject.** The linger, relays on the servers' machines, and 40,000 idle emitters, on real machines.

**Status.** Record.

A run of the whole fleet takes over a thousand cores, so these questions were put to a fifth of it: 8,000 whole emitters and 400,000 entries a second, with the skew and sizes of `fleet.json`.
There were ten relays of 4 cores, 20 load machines and ten servers of 8, in three sites 30 ms apart. All were virtual, and some lost up to three cores to other tenants. Each figure is of
one run of 20 s, at 97163d0 with the two changes to the linger that followed it. Only the receipts were checked.

## The load machines need threads

A thread that waits for a spool's sync keeps its place in Go's scheduler for a while, and so one emitter of the lab held up others. Four machines with 450 emitters each ran side by side.
With 8 places the p99 was 157 ms, with 24 it was 145, and with 64 it was 140. The fourth had 8 and was being profiled. The lab now takes 64. **That is a change to the lab, and no gain for a real host.**

Half of a host's time is still the seven signature checks, at 76 µs each. Tables of the servers' keys would take two thirds off that. We [had them](emitter-cost.md#cpu-no-large-item), and they went because they were cryptography of our own.

## The linger

| Linger, ms | p50 | p99 | Flushed | Batches a second | Into a server, MB/s | Hosts' cores | Relays' |
|---|---|---|---|---|---|---|---|
| 40 | 90 | 203 | 146 | 106,000 | 58 | 102 | 11.5 |
| **80, the default** | 102 | **189** | 98 | 71,000 | 50 | 78 | 9.7 |
| 120 | 117 | 195 | 74 | 53,000 | 45 | 63 | 8.3 |
| 170 | 141 | 252 | 86 | 40,000 | 42 | 52 | 7.3 |

The bytes are the shares that a server counted, and 210 for each by arithmetic. Stored bytes were 3.8 a byte at the default. The other runs reused its servers, and so have no such figure, but
[one machine](share-overhead.md#what-a-share-costs) gave 3.66 at 80 ms and 3.31 at 160.

At 40 ms the load machines were two thirds busy, and that ate the gain. A real host has a core to itself, so it would see it. But the whole fleet would then need 290 MB/s into each server, which is close to what these links carry.
A doubling makes batches fuller by itself. By arithmetic it needs about 440 MB/s at 80 ms and 385 at 170, so no linger makes room for it here. The default stays.

*Our mistake:* the first run had a p99 of 249 ms, and 514 in its first second. A host judged the delay by its last save, which was its first checkpoint, when everyone had started at once.
It now goes by the offers that are open. The servers' word on their load had the same fault, and now lapses after a second.

## Relays on the servers' machines

| | p50 | p99 | Flushed |
|---|---|---|---|
| On ten machines of their own | 102 | 189 | 98 |
| One on each server's machine | 100 | 174 | 87 |

The difference is less than that between two runs. One more run of each began before its hosts were ready, and had 207 and about 180 ms once that had passed.

**For a small fleet, sharing costs nothing.** But each such machine used 3.7 cores, where the server alone used 1.6, and sent 53 to 85 MB/s where the server alone sent one. The whole fleet would
need about 18 cores and 350 MB/s out of each, by extrapolation. A machine that fails or is taken over would also be a server and a tenth of the relays at once. So we still advise machines of their own.

## 40,000 emitters at low rates

The same machines held 40,000 whole emitters and 40 relays, four to a machine.

| | Entries a second | p50 | p99 | Quiet hosts' p99 |
|---|---|---|---|---|
| Idle hosts, 70 s | 4,000 | 126 | 225 | 225 |
| One loud host, with half of all entries, 30 s | 50,000 | 73 | 137 | 134 |

The idle hosts had 152 to 158 ms from the 36th second on. Before that, each host's first entry lingered for the load that the servers had reported at the start. That was the fault above, which was fixed after this run.

**All ten servers were then killed for 30 s,** under 100,000 entries a second. Everything was saved. The median was back 30 s after their return, and the p99 was under 250 ms after 45 s. We infer that most of that was the load machines, which had
2,000 emitters each and nearly two million batches to read back and check. At most 1,800 hosts had a connection of their own to a server.
