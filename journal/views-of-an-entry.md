# The views of an entry

**Part.** Rebuilding.

**Subject.** One function that undoes the encodings of an entry's writers, and what it costs.

**Status.** Partly replaced by [every order of decodings](every-order-of-decodings.md).

## The problem

A search for an address exited with 0 and no hit, although auditd had it in hexadecimal on one host, and a URL had it after `%20` on another. Those two logs are the manual's own examples.
The code that did undo JSON's escapes made a search of containers' logs nine times as dear as a rebuild. An index will need the same texts as the search, or it would miss what the search finds.

## The order of decodings

Nothing in an entry says who wrote it, and encodings nest: a journal's JSON holds nginx's `\x22`, which holds a request's JSON.

| Option | Result |
|---|---|
| Try every decoder on every view | Not built. With six decoders and six levels, an entry that an intruder writes can have tens of thousands of views. |
| Decode all at once, into one view | Not built. A pattern with a literal `%20` beside a colour code would be in neither the entry nor that view. |
| Choose by the entry's source | Not built. An audit record comes by file, journal or syslog, and a wrong choice is a miss. |
| **One chain, last writer first, with a view after each step, and again under each level of JSON** | Chosen. JSON that the chain lays bare is entered once. Only a pattern that is half decoded, against that order, can be missed. |

The old code decoded each JSON string by itself, and the whole entry as well. Only `^` and `$` can tell those apart, so only they still pay for the strings.

Our first version undid JSON's escapes again for as long as any backslash was left. An existing test caught that: `{"m":"C:\\temp"}` then had a tab, and the word `emp`. A further level now leaves a path alone that begins with a drive, unless an escaped quote shows more JSON.
Escapes were at first undone only after a double quote. An independent tester showed that this misses an address after `\n` in what Python and logfmt write.

auditd's fields go by a list of names. We first meant to decode any word in upper-case hexadecimal, but `pid=1234` and `auid=4294967295` are such words.

## Ignoring case

Patterns beyond ASCII were joined into one expression, whose time grows with their number. The dictionary now folds every letter, so they cost what others do. The prefilter of expressions gains the same.

## Processor seconds of whole searches

The two programs took turns, three times each, on three cores of a busy machine. The public logs were of Apache, sshd, nginx in JSON and auditd, repeated.

| Entries | Patterns | Rebuild | 42feac1f | Now |
|---|---|---|---|---|
| 100,000 of JSON within JSON | One, with `-w` | 0.31 | 2.96 to 3.78 | 0.46 to 0.59 |
| The same | `-E ^zzz` | | 3.90 to 4.60 | 1.09 to 1.20 |
| Ten of 1 MB, five levels of JSON | One | 0.23 | 3.07 to 3.25 | 0.49 to 0.51 |
| 227,200 of public logs | One | 0.42 | 0.60 to 0.61 | 0.60 to 0.62 |
| The same | `-E ^zzz` | | 1.36 to 2.20 | 2.12 to 2.40 |
| The same | A list of 100,000 addresses and hashes | | 1.36 to 1.56 | 1.60 to 2.06 |
| 101,401 of auditd | One | 0.24 | 0.33 to 0.35 | 0.38 to 0.44 |
| 20,000 in Cyrillic | One, with `-i` | 0.13 | 0.23 to 0.34 | 0.16 to 0.17 |
| The same | 30 | | 2.96 to 3.87 | 0.16 to 0.19 |
| The same | 300 | | 30.8, in one earlier run | 0.16 to 0.17 |
| The same | 10,000 | | not run | 0.40 to 0.44 |

Two rows are worse than before, and were not profiled. A pattern with `^` or `$` now takes two walks over each entry, and a list has each line checked, and each hash in both cases.

In `BenchmarkViews`, finding that a plain line of 96 bytes has no other view takes 122 ns, and the views of JSON within JSON take 1 µs. Neither allocates.
An entry with every encoding at every depth goes at 10 MB/s, so such an entry of 1 MB costs 0.1 s before it is matched.
