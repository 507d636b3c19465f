# What `tail` and `watch` remember

**Part.** Rebuilding.

**Subject.** Why a reader keeps only how far it has told each life, and which of its defaults and limits stay.

**Status.** Stands.

## The problem, and how we knew

Independent testers found nine wrong answers in the two commands. Most came from something that outlived the look which gave it: an end that was once claimed,
the life that once spoke for a host, the time of a first reading, or the first look that went well.

## The invariant

**For each life, a reader remembers only how far it has told. All else comes from the present look, and whatever it passes gets a finding.**
A watcher has no findings, since three liars could raise one by withholding an epoch. So it passes nothing, and asks again.

`TestATailAndAWatcherTellWhatARebuildFinds` holds both against a plain rebuild, under seeded histories of lives, purges, cuts, clocks, liars, outages and restarts.
On its first run it found a form that no tester had: [a new life with a slow clock, and a tail that began in an outage](bugs/tail-passed-entries-of-a-slow-clock.md).
Seed 9 then showed that a list in ten minutes was not enough: until then, the tail said that it had caught up.

## The options

None was timed here.

| Question | Chosen | The others |
|---|---|---|
| One view of the fleet for both? | No | Signed facts cost [ten times as much a look](census.md). |
| Where does a watcher begin? | By the fourth highest of the servers' dates | By the hosts' clocks, an intruder backdates his restart. By any one server's date, a liar has it read 90 days. |
| What does its cursor hold? | Each life's trail | One time is smaller, but forgets the holes of a backlog, and rests on the watcher's clock. |

## Three liars and a server that is behind

The promise said that three liars can neither raise an alert nor silence one, and the guide made an exception. No rule can do without it.
Let three servers be away, and let three of the other seven say that a host has just written, and four that it has not. Either the three lie about a dead host,
or three of the four lie about a live one and the fourth is behind. The host's signature does not decide, since a thief can sign what he never saves.
To say nothing then would let three liars silence every alert whenever three servers are away. So the promise now names its condition: four honest servers that are up to date answer.
Events need no such condition, since one signature shows them.

## Defaults that stay

- **`expect` is off.** Only the operator knows how long an input may be silent, and a guess would put findings on every quiet host. A host whose inputs all fall silent is `quiet` after 15 minutes, by default.
  A single program that logs nothing looks the same whether it is idle or silenced.
- **`--post` takes `http://`.** That is no default: somebody has typed it, and receivers on a private network often have nothing else. Beyond the loopback, `tail` says at its start that the entries travel in the clear.

`tail --once` without `--since` or a cursor is now refused, since its exit code 0 said nothing. Without a cursor, a name or a grant that fits no host gives 5 in the place of 0.
