# Watching for events

**Part.** Rebuilding.

**Subject.** How `watch` learns that a host has sealed trouble or started again, and why it reads signed headers for that.

**Status.** Stands.

## The problem, and how we knew

A user emptied `auth.log`. The emitter sealed a finding, and no metric, state or alert showed it. Stopping an emitter for 31 s gave no alert either.

## The options

None was timed. The choice was by what an intruder can silence.

| Option | What it gains | Why not alone |
|---|---|---|
| A counter in the emitter | It says which trouble it was, at the next scrape. | Root kills the emitter before that scrape. Built, as the first alarm. |
| The fourth highest claim that the last epoch is eventful | No further question. | A saved header may be on one honest server of the seven. A step of the clock is eventful too. And a restart buries the epoch between two looks. |
| `audit` at each look | No new code. | It asks for statements and verifies a checkpoint of every host. It also needs a grant that opens entries. |
| **Outlines of the epochs since the last look, and signed parts only of those that are not plain** | Chosen | |

At 40,000 hosts, a third turn an epoch between two looks, so each server outlines about 13,000 hosts more for each look. That was not measured at that size.

## What we changed our minds on

- Asking one server to show a whole chain would have settled an epoch with one answer. But a restart of the fleet would then fetch every header of 40,000 epochs from ten servers.
  Now a start needs one header, and an epoch is settled by four servers' outlines.
- One event for each troubled header would be thousands a minute while entries are refused. It is one for each epoch.
- Events are kept as they come, even if their look then fails, and the servers are asked in different orders. So a storm that is too large for one look still ends.

## What is left

The watcher keeps nothing on disk, so it has no events of the time in which it was down.
