# The siege, on machines of its own

**Part.** Doubting.

**Subject.** The siege on machines of its own, and the three things that an attacker could still set off.

**Status.** Stands.

On one busy machine the siege took the other hosts' p99 from 99 to 285 ms, and nobody could say how much of that was the
machine. So it was played on thirteen. [docs/performance.md](earlier-figures.md#under-siege) has the setting and the final
runs. These are the runs that led there, one each, with the attack focused on one server. The allowance was the default.

| Code | Attack | p99 before and during, ms | What the profile or the trace showed |
|---|---|---|---|
| A life covers 250 batches a second | all kinds | about 108, and 193 | The median had not moved, and no commit took over 64 ms. Hosts were told to linger. |
| Busy processors count only with many batches | all kinds | 107, and about 110 in most seconds | The attack's first second had 684. The server was still on one core. |
| The cores are taken back at once | tiny batches | 107, 692 | Summing up a thief's epochs took 1.6 cores, and was charged to nobody. |
| That is charged; a key may have 16 connections | tiny batches, for 23 s | 148, 184 | Sockets held 140 MiB instead of 512. The calm before it was noisy. |
| That is charged; 512 connections again (64182c1) | tiny batches | 101, 154 | Checking passes takes 1.3 cores, within its line. |

The first row's 193 includes the second before a restart, and its 108 is the usual second. The changes are in
[early-bugs.md](early-bugs.md#repair-and-sharing-a-server). Other work landed between the runs, on repair above all, so a row's gain may not be all its own.

**None of the three causes was a line that gave too much.** Two were tunings for honest traffic that an attacker could set off:
the longer linger of a busy server, and the one core of a quiet one. The third was work without a price.

## Wrong guesses

- *The tiny batches themselves made a new host wait 18 s.* That was on the shared machine, where the profile showed handshakes first.
  A model of the budget on a simulated clock (4 cores, 512 MiB, 15,000 stolen connections from the newcomers' own address) admitted
  50 newcomers within 0.47 s at 12,000 calls a second, and within 2.5 s at 125,000. From another address it was 36 ms at most. So the
  rules do not explain 18 s, and a starved machine probably does. That small server was not tried on a machine of its own.
- *A new host needs a second to save.* It needs 0.11 to 0.15 s. The probe times a whole `emit`, whose clean stop waits one second for
  servers that accept a connection and then give no receipt.
- *A price for each batch would be enough.* The limit of 250 was built first, by arithmetic, and no run isolates it. It did not
  prevent the 692 ms.

## Sixteen connections for a key

That limit cut the kernel's socket buffers to 140 MiB, against 332 with 512 connections. But a key then loses its oldest connection long before the
server is full, and the test that a key keeps its one working connection failed. It was taken out again. Socket buffers are
therefore still charged to nobody.

## What the changes cost honest traffic

The p99 before an attack was 98 to 101 ms in the final runs, and about 107 in the first. The rest is reasoned, and was not measured.

- A host that sends more than 250 live batches a second to a server, or a backlog of more than about a thousand, pays for the rest in the
  hosts' line. That has room for 40,000 a second on eight cores, and for a few hundred for each key while a hundred thieves stand in it.
- Below 144,000 records a second on eight cores, busy processors lengthen the linger less than they did. Slow commits still do so in full.

## Left

- In an attack's first second or two, the p99 reached up to 331 ms. Handshakes then fill all eight cores while the heap grows by 500 MB, and a trace
  showed honest connections waiting up to 64 ms for a core. This is why tiny batches alone missed 1.5 times, at 1.52.
- Repair checked the signatures of the thieves' unsigned batches on 0.4 to 0.8 cores.
- A restart still forgets what each life has written, and the store's indexes are still charged to nobody.
