# Watch

**Part.** Rebuilding.

**Subject.** What a watcher goes by, and what it costs.

**Status.** Stands.

## Options

| Option | Outcome |
|---|---|
| Repeat the census of `hosts`, which checks each host's signature. | It fetches a checkpoint and a header of every host at each look, and takes the host's own clock. |
| Time the fourth highest position by the watcher's clock. | If honest servers differ about a dead host's last batch, liars can move that position for ever. And `--once` would have no times. |
| Take the fourth latest of the servers' dates of arrival. | Chosen. It needs one list from each server, and no memory. It rests on the servers' clocks, so a date in the future counts as a silence. |

## Cost

Ten servers held 40,000 hosts, on eleven cores of a machine whose load was about 100. Only 4,400 of the hosts were running, in two emitters with their folders in memory, since the cores could not turn more epochs.
The others had stopped. These are single runs.

| | |
|---|---|
| One look, on each server | 0.08 to 0.26 processor seconds, which is 0.4% to 1.3% of a core |
| The first look after the servers' restart | 0.53 to 0.77 |
| A look that also fetches 4,096 dark hosts' enrollments | 0.28 to 0.46 |
| Each server's share of a core before, during and after three minutes of watching | 24.4%, 24.8% and 24.2% |
| The watcher | 5% of a core, and 232 MiB |
| 400 killed hosts were called silent | 2 to 22 s after `--silent-after`, and no running host was |
| One look past three liars of mixed kinds | 3.1 s, against 0.6 to 1.3 s without |

A fleet in which all 40,000 are writing was not measured.

## Liars

The test has a watcher for each of 30 stories, from false positions and dates to endless lists and another host's revoked enrollment. None changed a state.

## Not done

A grant without entries has [fewer places at a server](bugs/watchers-key-takes-an-investigators-places.md) than an investigator's, since its key is always online. There is no systemd unit for the watcher.
