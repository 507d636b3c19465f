# The linger follows the processors that a server has to spare

**Part.** Saving.

**Subject.** Which signal lengthens a fleet's linger, and why it neither swings nor heeds three liars.

**Status.** Partly replaced by [three-out.md](three-out.md).

## The problem, and how we knew

A server asked for larger batches from 24,000 records a second for each core, however idle it was. On eight cores that held the fleet near 128 ms.
With 56 ms for a save, **the floor of the p99 was 184 ms, and no cheaper server could lower it.** At 64 ms the floor is 120.

## The rule

The signal is the share of its processors that a server could not have had: all but their idle time, so the network, neighbours and stolen time count. If the process's own share of its quota is larger, that counts instead.

Each server asks for *the load in force, plus 1.75 times what that share exceeds 0.8 by*, averaged over 0.8 s. The load in force is the seventh lowest that the servers ask for.
So it stands still only where the seventh server is 80% busy, or at an end of its range. A queue for the disk or on the link still raises it at once, and it then sinks by at most its whole range in 12 s.

## The options

`linger_test.go` in `internal/server/commit` closes the loop: ten real meters, the fleet's curve of batches against the linger, a delay of 250 ms, and the kernel's samples of 200 ms with 2% of noise.
It is a model, and has no queues. Each range is the linger in ms over 20 s, after 6 s to settle. The last column has one server that needs 85 ms, and three others that fall silent after a minute.

| | 10 µs a share | 14 µs | 17 µs | 21 µs | The longest after three fall silent |
|---|---|---|---|---|---|
| The rate, the processors and the waits, as before | up to 140 | 108 to 140 | 108 to 140 | 108 to 140 | 140 |
| The same without the rate: in proportion from 80% to 95% busy | 64 | 64 to 78 | 80 to 93 | 101 to 112, at up to 91% busy | 112 |
| Each server corrects its own last word | 64 | 70 to 74 | 92 to 95 | 120 to 124 | 140 |
| **Each corrects the load in force** | **64** | **71 to 73** | **92 to 95** | **121 to 123** | **under 100** |
| That, four times as hard | 64 | 64 to 90 | 69 to 129 | 116 to 131 | 140 |

*Wrong guess:* that the old rule at least stood still. In the model it swings between 108 and 140 ms, since the rate answers within 50 ms and the hosts only after 250. We did not look for that on real machines.

A server that corrects its own word runs up to the full load while it is one of the three that are not needed, and hands that to the fleet when it is.

*A second wrong guess:* that the load could sink as fast as the processors allow. On real machines a serial stage queued offers beside three idle cores, and the load swung between 100 and 255 every second.
With such a stage the model has 33 queues a minute, of up to 62 ms. Sinking slowly leaves 15, of up to 28 ms.

## Liars, and servers that are away

Three liars can put the load in force neither above the highest of the other seven, nor below their median. A server that has not been heard for 1.5 s counts as above all, so with three away the weakest of seven decides. That took 5 s before.

**What is left.** Liars that claim to be idle, and give no receipts, leave the linger with the median of the seven. The weakest then looks to a host just like a liar. Its queue lengthens the linger only by the delay that hosts see.
Below 18,000 records a second for each core, busy processors count for less, since larger batches would not relieve them.
