# Tools for the whole fleet

**Part.** Rebuilding.

**Subject.** Listing and auditing 40,000 hosts.

**Status.** Partly replaced by [many-hosts-at-once.md](many-hosts-at-once.md) and [census.md](census.md).

An investigator does not know which of 40,000 hosts to rebuild. `hosts` says which exist, `audit` which need a look, and
`rebuild --out` gets them. Each must stay right with three servers lying.

## hosts: each server backs its own list

A vote would let three liars and three honest servers that never got a host hide it. A plain union would let one liar
invent a million hosts, each of which has to be disproved. So each server must show a signed checkpoint for whatever it
lists beyond what is already proven, and the census ends when seven have finished. A liar's inventions hold up only
itself. The servers begin at different tenths of their lists, so most streams are proven once.

Writing it showed that a server read its state after listing its heads, so that "ready" could vouch for a list made while
it was starting. It now reads the state first, as it does for a statement.

## audit: the rebuild, less the keys and the data

The audit is rebuild's own gathering and fold. One switch in the judge lets a signed header that four servers offer pass as
if it had opened. So windows, lives, expiry, rivals and the defences against liars are the same code. It cannot see spoiled
shares, bad tags, or the receipts that decide a fork, and says so.

### 40,000 hosts

`swlab run workloads/idle-hosts.json --hosts 40000 --keep`: 130 s of each host, 639,444 batches. One run of each, on 32
cores that also ran the ten servers and were **busy with other work**, so go by the CPU time.

| | load | wall | CPU s, the command | CPU s, servers | peak memory |
|---|---|---|---|---|---|
| `hosts` | 198 | 6.6 s | 31 | about 45 | 116 MiB |
| `hosts`, three `mixed` liars; the same rows | about 100 | 6.7 s | 40 | | 123 MiB |
| `audit`, at c792665 | 171 to 198 | 45.1 s | 295 | 329 | 553 MiB |
| `audit`, with stragglers (e8c5d0b) | 90 | 21.4 s | 193 | 211 | 529 MiB |
| the same, three `mixed` liars | 97 | 55.2 s | 409 | | 934 MiB |

Every audit called all 40,000 intact, which they were. In the first, 28% of the command's CPU time was dialling: a host
is done when seven have answered, and the only way to cancel the other three is to hang up. A few answers without share
data may now finish for 200 ms after nobody needs them, and dialling is 1.6%. What is left is mostly signatures. Each
statement is still verified twice, since the fold trusts nothing that it has not checked itself.

### What 90 days would cost: an extrapolation

40,000 hosts have 5.2 billion epochs in 90 days. The cost of one was measured on `swlab history`, with honest servers, warm
caches and a busy machine:

| epochs of | measured on | CPU an epoch: command + servers | a day of the fleet | 90 days |
|---|---|---|---|---|
| 154 entries | all 129,600 of one host, in 5.2 s | 0.28 + 0.17 ms | 7 core-hours | 650 core-hours |
| 3,000 entries (50 a second) | 20 audits of an hour, less 20 of a second | 6.7 + 3.2 ms | 160 core-hours | 14,000 core-hours |

The second row is on the high side: an audit that short asks seven servers rather than four, over new connections. But CPU
is not the limit. A server checks a block's checksum before it sends the headers in it, so it **reads the shares too**:
1.9 MB for each of those epochs, over all servers. Ninety days of the full fleet would read four to seven servers' whole
stores, over a petabyte each. That is practical as a daily audit of the last day, or for the hosts and weeks in question,
and not for everything at once.

An audit now reads only the checkpoints of ordinary epochs: see [many hosts at once](many-hosts-at-once.md#the-audit-that-skims).

## rebuild into a folder

A host is written under `partial/`, synced, and renamed into `hosts/`, so the folder itself is the record of progress. On
resuming, a host is kept only if its files still have the hashes in its report. An attempt that is replaced is moved aside,
because the servers may have lost since what they gave then. The unit is the host: one that was cut off begins again.

Each rebuild used to have its own bounds on memory and connections. Those of a round now divide them. With `--jobs 32`, at
load 85 to 130, 7,574 of the 40,000 hosts were written in the 25 s before we killed it. The run was not taken to its end. [Many hosts at once](many-hosts-at-once.md) has what came after.
