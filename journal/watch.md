# Watch

**Part.** Rebuilding.

**Subject.** What a watcher goes by, and what it costs.

## Options

| Option | Outcome |
|---|---|
| Repeat the census of `hosts`, which checks each host's signature. | It fetches a checkpoint and a header of every host at each look, and takes the host's own clock. |
| Time the fourth highest position by the watcher's clock. | If honest servers differ about a dead host's last batch, liars can move that position for ever. And `--once` would have no times. |
| Take the fourth latest of the servers' dates of arrival. | Chosen. It needs one list from each server, and no memory. It rests on the servers' clocks, so a date in the future counts as a silence. |

## Cost

With 8,000 stopped hosts and ten servers on a busy machine, three looks took 0.19 to 0.34 s each. Each server used 0.10 s of CPU for the first and under 0.03 s for the others, and the watcher under 0.3 s.
In proportion, 40,000 hosts would take 0.5% to 2.5% of a core on each server. That was not measured, nor was a fleet that is writing, nor a first look at many idle hosts, which reads an earlier epoch of each.

## Not done

A grant without entries has the same places at a server as any investigator's, although its key is always online. There is no systemd unit for the watcher.
