# Stops and clocks: when "intact" misleads

An intruder stopped the emitter politely, acted, emptied the log and started it again. Every answer was true: nothing sealed was
missing. An investigator would still have concluded that nothing happened. Setting the clock did the same to a window. So the
question for each rule here was what a reader would wrongly conclude. There are no timings in this file, and the options that lost
were reasoned, not built, unless it says otherwise.

## Telling a wrong clock from an outage

Both make claimed and witnessed times differ, and an outage must raise no alarm.

| Option | |
|---|---|
| Compare each checkpoint's time with its receipts, both ways. | This was the old `clock` finding. It fires for a backlog of over two minutes. |
| Do so only after a restart, or a step in the claimed times. | A forward step looks like an idle minute, and a step hours before a window is never read. |
| Use only contradictions. | Chosen. A checkpoint cannot be seen before it is sealed, and a batch cannot carry receipts from its future. A backlog does neither. |

The second contradiction needed no new bytes, since batches already carry their checkpoint's receipts.

One tolerance would not do. Two minutes misses a step of one, and ten seconds opens every window of a host that is steadily half a
minute off. So the first checkpoint that is read sets the usual error, up to two minutes, and ten seconds are allowed on top.

The price is that a clock which is far off opens its windows even where it did no harm. `swlab history` writes on a clock that is days
behind, so its last hour is open. To prove it intact, a rebuild would have to read back to an epoch that the servers saw before the
window, which there means the whole life.

## The two edges

The right edge needs one checkpoint more than the window, to see whether the clock was ahead. The left edge needs a checkpoint that the
servers saw before the window, at the cost of checking seven signatures. After an outage that can mean reading back through the backlog.

The first version missed two cases. We found them while working out what the lab's checker should demand: a step that is undone between
two checkpoints, and a step during an outage, whose lead the late receipts make look smaller. Each has its rule and its test now.

A thief with the keys can always play an idle host. So these rules are against intruders who leave the keys alone, and against accidents,
and they take the receipts' times unchecked. The left edge is the exception, since it guards what was sealed before the theft.

## Freezing

SIGSTOP silences an emitter with no stop in the stream. A verifier cannot tell that from an idle host that keeps one long epoch through
an outage, but the emitter can. A note about it would land after the window that it concerns. A clean stop, dated when the process last
ran, needs no new rule in either verifier.

## What `audit` and `hosts` can see

Stops are in the signed headers. Notes about inputs are in the ciphertext, and these commands ask for no key, so a header now has one bit
for them. Servers learn that an input had trouble. The other way was to make an audit a rebuild, with its key shares and its bytes.

`hosts` reads one head for each life, and a stop in the past takes an audit. The hosts share 100 hours of that by default, so a small
fleet gets a day and one of 40,000 gets none, and is told so.

## The lab

With the `stopped` and window findings switched off in the product, `stops-and-steps.json` gave 60 violations, and with them none.
