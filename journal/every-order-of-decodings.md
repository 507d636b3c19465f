# Every order of decodings

**Part.** Rebuilding.

**Subject.** Why a search tries every decoder on every view, and what it says when there are too many.

**Status.** Stands.

## The problem

[The first design](views-of-an-entry.md) ran the decoders in one chain, and claimed that only a half decoded pattern could be missed. An independent tester missed fully decoded ones in three ways.
The invariant that we want is that the writers' true order is always among those that are tried, or else the search says so.

## The options

| Option | Result |
|---|---|
| Run the chain once more without the escapes of bytes, and unwrap the form's view | Not built. It mends the tester's cases, and leaves most other orders. |
| Try every decoder on every view | The first design had rejected this for its tens of thousands of views. But most decoders give the same text in either order, so few of those differ. |
| **The same, with a hash of each view, and a bound on the work** | Chosen. It also takes away the chain's order, and its three special cases. |

The property test encodes a text by 17 writers: in all 5,220 orders of up to three, and in 3,000 random orders of four to six. Up to two parts of each text look like some decoder's escapes. All are found.

## When the bound is reached

The views of an entry may take 240 times its size, 64 KiB more, and 32 MiB at most.

| Option | Result |
|---|---|
| Stop in silence | That is the bug again. |
| Call the entry a hit | It needs no new verdict, but every search would show a false hit. `tail` does this, since a feed must skip nothing, and marks the line. |
| **A blind spot with the entry's number, and exit code 5** | Chosen. An indexer leaves that hour to scans. Whoever can get a crafted line logged, as by a request to a web server, can thus make the searches of that time `open`. |

## Wrong guesses

- The first walk went depth first, to save memory, and gave up at 24 steps. An independent tester put 26 `&amp;` into a URL: that hid a plain `%20` beside it, and opened every search. It now goes by the number of steps.
- We then called a walk finished once it had got through eight steps. That spared few alarms, and a crafted line was missed with exit code 0.
- We kept JSON's escapes and those of bytes apart. Apache, OpenSSH and Python write both kinds at once, and neither order undoes `C:\\x64 \xc3\xbc`. They are now also undone in one pass.
- We kept the old rule that a word such as `C:\temp` has no tab outside JSON's quotes, and mended it twice for the property test. An independent tester still lost hits after a lone letter, a colon and a tab.
  Python's `plan B:\nmallory` looks just like such a path, so the rule is gone, with the state that it needed. `-w emp` now finds `C:\temp`.
- We hoped to let an index of version 1 still rule hours out for some patterns. But any word can be hidden by an order that it did not try, so it only gives leads.

## Cost

`BenchmarkViews`, on a busy machine:

| Entry | Before | Now |
|---|---|---|
| Plain | 181 ns | 212 ns |
| JSON | 257 ns | 333 ns |
| JSON within JSON | 1.6 µs | 1.7 µs |
| 3 kB with every encoding at eight depths | 0.6 ms | 14 ms, and it is a blind spot |
