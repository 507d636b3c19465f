# One census

**Part.** Rebuilding.

**Subject.** How the commands came to share one way of asking the ten servers, and one function for how a life stands.

**Status.** Stands.

## The problem, and how we knew

Three minutes after a `kill -9`, a user saw `silent` in `watch`, `running` in `hosts`, and nothing in `audit`. The defaults had been made equal since, but each command still had
its own rule. A life whose end was lost was `silent` in `watch` at once, and `running` in `hosts` for two minutes. Eleven functions asked all ten servers, each with its own
goroutines, channel and timer. Two parsed the list of heads, and three counted denials, by two different rules.

## The options

| Option | What it gains | Why not |
|---|---|---|
| One source of facts too: `hosts` takes the word of four servers, as `watch` does | It would remove `gather/streams*.go`, about 800 lines | Each row of `hosts` rests on the host's signature, and its tests demand that ten liars cannot invent one. |
| The reverse: `watch` verifies each end | It would remove `watch/{judge,outvoted,stops}.go`, about 300 lines | That is 21 processor seconds for each look at 40,000 hosts, against under 2. It would also date a host by its own clock. |
| **One way to ask, one reader of the list, one judge; each caller keeps its evidence** | Chosen | |

`census.Replies` yields replies as they come, and `census.Ask` adds "enough, and then a grace". `census.StateOf` is pure.

## What it gained

It removed `registrar/ask.go`, and 438 lines in all. It added 594, of which 339 are the new package, so **the product grew by about 150 lines.** The review had hoped for 2,700 fewer from its
two items. Most of that was to come from merging the sources of facts, and from the resumable folders and the status messages, which were not touched. No test changed.

## What is still different

- `watch` calls a revoked life `running` while servers still take its entries, and `silent` while its end is lost. Both need a look, and `hosts` says `revoked`.
- `publish`, `status`, `salvage`, `setup host` and `wire.Refresh` still have loops of their own. They retry, or lie below the package.
