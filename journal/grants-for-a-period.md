# A grant for a past period

**Part.** Keeping.

**Subject.** How a grant follows a court's order, and what the commands say of the entries that it keeps back.

**Status.** Stands.

## The problem, and how we knew

A user who tried the product gave `grant --since A --until B`, with B in the past. That signed a grant which had ended already, since `--until` ends the grant and not the entries.
A court orders the opposite: the entries of a past period, to be read from today on.

## The options

| Question | Chosen | The others, none of them built |
|---|---|---|
| Who keeps later entries back? | The servers, which give no key share for an epoch after the period (R40) | A filter in the reader binds nobody who has the grant's key. |
| By which date? | The earlier of the host's claim and the server's date | By the server's alone, a new disk would withhold the whole past. By the host's alone, a clock that was ahead would. |
| How exact is the edge? | Whole epochs, and three minutes more, so that a window's end can be proven | An exact edge needs a key for each entry from the servers, which hold only shares of an epoch's secret. |
| What does `tail --once` exit with, if the dates have kept entries from it? | 3, as a rebuild does, with a line that names the grant | 0 promises that all which was saved has been written. |
| Does a cursor pass the period's end? | No, so a wider grant goes on from there | To pass it would skip those entries for good. |

## What we had missed

We built the grant for `rebuild` and `search`, and did not try `tail` under it.

- `tail --once` said that servers were away, and to try again. It now names the grant, and blames servers only for epochs that the grant opens.
- It exited with 0 after it had passed epochs from before a grant's `--since`.
- A running `tail` wrote the same finding every few seconds, each time with a higher last number, and would have done so until the grant ended. That finding now has no last number,
  and `tail` ends once its grant can open nothing new.

`TestATailNamesTheGrantThatKeepsEntriesFromIt` has all three.
