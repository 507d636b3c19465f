# A cluster file that is checked before it is parsed

**Part.** The protocol.

**Subject.** A cluster file that is checked before it is parsed, and its allowances.

**Status.** Stands.

## The problem

The authority used to sign a binary encoding of the file's values, so that no two JSON parsers could disagree about what was
signed. That meant parsing first. Any server can put a "cluster file" into a Welcome, and any host can send one to a server.
An attack showed the price: 4 MiB of `{},` in the list of servers allocated 1.1 GiB for each parse, with no signature at all.

## The options

Only the chosen one was built.

| | |
|---|---|
| Keep the format, and bound each list while parsing | Parsing 4 MiB still costs tens of milliseconds for nothing, and each new field needs its own bound. |
| A detached signature in a second file | Operators would have to copy two files, and every message would carry two. |
| A signed, encoded payload inside a JSON wrapper | Nobody can read it. A readable copy beside it could show other values than those that were signed. |
| **A fixed header, and a signature over the bytes after it** | Chosen. It stays one JSON file that `jq` reads. |

A reader that already trusts an authority compares the header's with it, and then the version. So a file from a stranger, or
one that is not newer, costs a look at 300 bytes. A file that falsely claims to be newer costs one hash and one signature
check. (Since [files name their ancestors](branches.md), a lower version may be another branch, and costs the same.) The test refuses each kind of 4 MiB file within 64 KiB of allocation.

## One spelling

Signing bytes does not make parsers agree. Whoever signs a file of their own can repeat `authority` further down, where `jq`
shows the second and the header holds the first. The old reader hunted for repeated and misspelt names, which left escapes and
time zones. The new one writes the values out again and demands the same bytes. That is less code, and it also covers tricks
that nobody has thought of. The price is that a file must be copied exactly: one that an editor has reformatted is refused, with a
message that says so.

## Allowances

They are reasoned from the fleet's figures, not tuned on one. An average host writes 15 kB/s, and the fleet 600 MB/s.

| default | why |
|---|---|
| 1 MiB/s | Seventy times the average. One stolen host adds 0.2% to the fleet's load, and a hundred add 17%. It takes 226 GB a day of the ten disks together, where the fleet takes 130 TB. |
| a burst of 2 GiB | Forty hours of an average host, so the backlog of an outage is not slowed. |

The narrowest pattern counts, and not the first. With "first", an operator who adds an exception after `*` would see no effect
and no error.
