# What an entry claims

**Part.** Rebuilding.

**Subject.** How `--parse` and `--order event` show an entry's own time, message and fields.

**Status.** Partly replaced by [parsing only adds](bugs/parse-changes-what-an-entry-says.md).

## The problem, and how we knew

In a staged theft, the intruder stopped the emitter and copied a database. That line was sealed after the stop, so it sorted behind two of his later steps. And a journal's record was one long string of JSON.

## Choices

| Question | Taken | Left |
|---|---|---|
| When to parse | When the hits are written. So a kept search, or its slices, can be written again either way, and no claim can reach a verdict. | To parse during the scan would allow patterns on fields, but a wrong parse could then hide a hit. |
| What tells the format | The entry's bytes | Its source cannot, since a followed file may hold any format, and old entries have none. |
| The parsers | go-syslog and go-libaudit. The journal and OTLP are JSON. | OTLP's own types cannot read its JSON, whose identifiers are in hexadecimal. |
| A time without a zone | It is taken for UTC, and marked. | To guess the zone from the seal would hide the very delay that is sought. |
| The sorting | 64 MiB at a time in memory, and then the merge that hits already had. Each pass parses again. | A stored time would change the files of hits that earlier searches have left. |
| The sealed bytes | They move to `raw`, so that a tool such as Timesketch shows the plain `message`. | |

`tail` does not parse. It has no order across hosts, and a SIEM has parsers of its own.

## What it costs

With all of 432,000 lines of sshd's and auditd's logs as hits, a search took 2.5 µs a line, 6.9 with `--parse`, and 14 with `--order event`. These are single runs on a crowded machine.
Only hits are parsed, so a usual search does not notice. The two libraries add under 2 MB to the program, and 160 kB to every command's heap.
