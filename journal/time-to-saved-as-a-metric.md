# The time to saved as a metric

**Part.** Saving.

**Subject.** What `shardwitness_emitter_save_seconds` counts, and why it errs high.

**Status.** Stands.

## The problem, and how we knew

An operator could not see the p99 from arrival to saved. The emitter had only a gauge of its oldest unsaved batch.

## The options

None was timed.

| Option | What it gains | Why not |
|---|---|---|
| Keep each entry's time until it is saved | The exact figure | It takes memory and a call for each entry, and a restart loses the times of the slowest. |
| One observation for each batch | The library's histogram | An outage's few large batches would count for as little as a quiet host's single lines. |
| From the cutting of a batch | It is at hand | It leaves out the linger, which is a large part of the wait. |
| **Each entry with the oldest time in its batch's signed header** | Nothing is kept, and it holds across a restart | Chosen. It is too high by up to one linger, and a step of the clock shows in it. |

One bucket ends at 250 ms, so the alert needs no interpolation. The histogram adds 13 series for each host, or 520,000 for 40,000 hosts.
