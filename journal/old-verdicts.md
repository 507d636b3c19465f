# Old evidence under today's verifier

**Part.** Rebuilding.

**Subject.** Why `verify` of e74b3cf8 and of today differ on some bundles.

**Status.** Record.

The random writer of e74b3cf8 gives 1,527 bundles for its seeds 0 to 799. Both programs return the same entries for all of them. About 220 reports differ, and nobody had traced why.
We grouped the findings that only one program gives, and matched each group with a rule by its words. We did not bisect.

| Difference | Findings | The fix behind it |
|---|---|---|
| Other words for the same finding | in 165 bundles | `truncated` says whose word it rests on, and `unavailable` names the grant. |
| A new `stopped`, which only the host's clock puts before the window | 36 | ee336fb3: an old clock hid a stop. |
| A new `open-end`, since no receipts show that the emitter ran at the window's end | 17 | 16e94ac4 and ee336fb3. **All six bundles that go from `intact` to `open` are these.** |
| `unavailable` in place of `gap` or `altered` | 3 | 161554ec |
| A fork, and the break after it, at another number | in 1 bundle | d6595585 |
| A new `source`, for random bytes that now read as malformed notes | 2 | R38 |
| A doubt about a future time is gone | in 2 bundles | [A revocation refutes it](bugs/future-time-keeps-later-periods-open.md). |

An earlier comparison counted seven that went from `intact` to `open`. Its bundles were not kept. The changelog lacked three of these fixes, and now has them.
The comparison also found a fault in the last rule, before that was released.
