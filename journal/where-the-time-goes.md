# Where the time goes

**Part.** Saving.

**Subject.** Each phase of a save under the whole fleet on real machines, what the machines do meanwhile, and what stands in the way.

## The questions for three machines

One machine has no link that can fill, and no network that takes its cores. So we ask of one server of eight cores and one driver, each machine in turn:

1. Does a server with parcels carry the fleet's batches beside its network, at lingers of 128, 90 and 64 ms?
2. What does its profile look like there, and which goroutine waits for what?
3. What does plain TCP carry between the same machines, and how far apart are their clocks? Servers beat by the wall clock.

## The questions for 98 machines, before the next changes

One server carries the fleet's batches with a third of its cores idle, so its cost alone does not explain a p99 of 1,475 ms. One machine cannot hold 40,000 emitters, and the rig has no hedges, lists or repair.

1. With the whole of `fleet.json`, in which phase of a save, and at which machine, do the slowest entries lose their time?
2. What does plain TCP need for the same traffic on the same machines?
3. Does the linger stay at 64 ms, now that it follows the servers' processors, and do the links carry that?

## The question for the same machines, after the first changes

A server now has spare threads, reads its relays in rounds, and uses its ballots again. The rig had not shown the queue that those are meant to remove, so it cannot judge them either. Is that queue gone, and what gives out next?
