# Questions go as fast as they are answered

**Part.** Saving.

**Subject.** When a server asks its peers about late echoes, and when it puts an offer off.

**Status.** Stands.

## The problem

Questions had three fixed times, and each was wrong somewhere.

- A server asked again every 400 ms, whether or not its last question had been answered. Starved peers so got the same records again and again.
- An offer was put off 10 s after it was late, even if the budget had never let it be asked about. It was then sent, checked and echoed again.
- A record that questions had got stored waited out the same 400 ms before it could be secured.

## What was built

| Change | By itself |
|---|---|
| Only two questions may lack four replies | Not measured alone. Four is so that three silent peers hold up nothing, and three quick ones hurry nothing. |
| An offer's 10 s begin when it is first asked about | Not measured alone |
| A record is asked about as soon as it is stored, and twice more after 75 ms | Beside three liars without echoes and one absent server, a save takes **275 ms, and took 650** |
| Once questions have helped, they go on with votes that later ones have overtaken | With the row above, [a cut link](detours.md#when-a-detour-begins) went from 4.3 s to 3.0 |
| The first answer that helps after a while ends all rests | With a quicker router, from 3.0 s to 2.8 |
| A peer's queued questions go in one round trip | From 2.8 s to 2.1 |

Being overtaken is not enough by itself, since [relays differ by that much in any overload](horizon.md).

*Wrong guess:* that the budget was what made a recovery slow. A trace showed that a far peer was sent sixteen stale questions, one round trip each, before the one that mattered.
