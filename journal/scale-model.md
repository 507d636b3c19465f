# A scale model of the fleet

**Part.** Doubting.

**Subject.** A scale model of the fleet.

**Status.** Stands.

## The problem

The fleet's p99 was 557 ms on real machines, and about 110 ms on one. Loopback has no distance, and no link that can fill. A run on real machines takes a hundred of them, so it cannot be the way to try an idea.

## The model

`workloads/scale-model.json` has 300 whole emitters, two relays and ten real servers. Proxies put the sites 30 ms apart, for the servers' echoes too. All that goes into a server shares one link, which is as full as the stated one would be under 40,000 hosts.

Three things did not scale by themselves:

- **Lists.** A small cluster compares its lists every second, and a fleet every 30. That put 13% too much on the model's links. A proxy cannot tell a list from a fetch, so the servers have a hidden flag for it.
- **The emitters' processor time.** They spent 55% of it on checking signatures, and overloaded load processes alone turned a p99 of 109 ms into 258. With `shared_checks` a batch costs 582 µs in place of 1,167. That hides about 0.5 ms of each save.
- **Messages.** A relay and a peer write every few milliseconds, however little they have. So the headers of frames and of TLS weigh more in the model than in a fleet. That errs on the hard side, and was left.

All hosts also start and stop in the same instant. Their stops took the last second's p99 from about 300 ms to 400, so they now wait for half a second first. Their start is left as it is.

The model loses no packets, and its servers have processor time to spare. `BenchmarkFleet` in `test/oneserver` covers the second: it gives one real server the very batches that the whole fleet would cut.
