# Inputs: keep the bytes, answer only once saved, count the rest

**Part.** Saving.

**Subject.** Keep the bytes, answer only once saved.

**Status.** Partly replaced by [host.md](host.md) and [journal-files.md](journal-files.md).

An input can break the promises before the protocol sees an entry: by changing its bytes, by answering too early, or by
dropping it in silence. [docs/inputs.md](../docs/inputs.md) says what each one does. This is why. "Busy" figures are from a
32-core machine with a load of about 100.

## One scanner, and no syslog parser

`bufio.Scanner` drops a carriage return, ends at the first long line and leaves old entries in its buffer. A syslog parser
would decide what is malformed, which for evidence is the wrong question. So one small scanner finds the edges of lines,
counted frames and RELP frames, and wipes what it has given out. It takes 109-122 ns for a 300-byte line (busy).

We sent 50 marked entries through each of eight inputs, waited 3 s and searched the emitter's memory. Standard input, RELP,
the three kinds of syslog and a followed file left none. JSON lines over HTTP left 2 and OTLP/JSON left 22, presumably in the
standard library's buffers. That is documented and not solved. journald was not part of this search.

With every listener and a followed file open, an idle emitter took 27 MB. No gRPC is linked: `LogsData` is the same on the
wire as the export request, and the two replies are written by hand.

## Syslog: the first message decides the framing

We took each message by its own framing, as RFC 6587 says that some old senders need. But a sender that frames by newlines passes on
those in an intruder's text, and a newline, `999999999 <` then had the next gigabyte skipped. Believing only counts up to 1 MiB
would still swallow thousands of messages. Falling back to lines after a wait would make the entries depend on timing. So a connection
that begins with a line has no counts. A sender that changes from lines to counts on one connection is the price: its bytes are all
kept, cut at newlines. A count that is simply wrong cannot be told from a slow sender, so an unfinished message counts as held back.

## Standard input misses a million lines a second

Three million lines from a file, timed from start to clean stop, with the ten servers on the same quiet 32-core machine and
the same disk, six runs at 6e2c584 and the commit before:

| line | seconds | lines/s at the median |
|---|---|---|
| 100 B | 4.65-4.92 | 630,000 |
| 300 B | 6.45-7.18 | 444,000 |

In a profile of the reading goroutine (300 B, on an overloaded machine), the scanner and its reads are 13% and the emitter's
`append` is 81%, most of it the tag, the key step and the erasure after each. One host's ratchet is serial, so a faster
adapter would not get there.

## RELP: a wrong guess about the window

rsyslog sends 128 messages and then waits for answers, which wait for the save. We expected the 80 ms linger to set the
rate, and built a flush for when the window looks full (1acd19e, removed in b636407). Messages saved a second, 300 B each,
rsyslog 8.2302, alternating runs (busy):

| window | no flush | flush |
|---|---|---|
| 128 | 1,287 / 1,289 / 1,328 | 1,289 / 1,288 / 1,288 |
| 4,096 | 92,516 / 73,586 / 105,921 | 66,996 / 75,233 / 83,374 |

It gained nothing, and even a linger of 5 ms gave only 1,959 at a window of 128. The likely cause is on the sender: omrelp
uses librelp's burst hints, which cork the socket, and the kernel holds a corked partial segment for 200 ms. We did not
confirm that. The guide says to raise the window.

The test gives each killed emitter's spool up for lost. Otherwise it would pass with answers that came after the spool's
fsync and before the save. With the wait for the save taken out, it reported 7,276 of 40,000 messages lost.

## HTTP: refuse before taking

A request that times out has its entries in the spool, and its retry adds them again. Through an outage, a retrying client
would fill the spool with copies. So once anything has been unsaved for 5 s, requests get 429 before their body is read.
Only those that come in the first seconds get 503 and are repeated.

## OTLP: one line of OTLP/JSON for each record

The request as one entry would keep every byte, but cannot be searched, and may be over 1 MiB. The record's body alone
loses who logged it. So each record repeats its resource and scope, at the price of their size, and each is sealed before the next is made:
half a megabyte of resource over a thousand empty records is half a gigabyte. [A bound on that](bugs/otlp-batch-loses-small-records.md) lost ordinary records.

Protobuf's own JSON mapping does not do for OTLP: it would read a hex trace id as base64 without complaint, and it has no
place for unknown fields. JSON is therefore only split, never decoded. Protobuf is decoded one record at a time, and keeps
its original bytes beside the JSON when that cannot hold everything.

Unknown members ride along in each record's line, so a level without records dropped its own. Answering 400 would have been honest,
but the client then drops the whole request, with its good records. A list of the members that are safe to leave out would miss records
that are nested in one of those. Such a level now gets a line of its own, at the price of a needless entry for an empty scope.

## Files: an inode is not enough

Inodes are reused, and `copytruncate` keeps the inode while the lines move to another. A position therefore has checksums
of the file's start and of the last line read, and they are checked after every read, since a truncated file can be longer
than the old offset again by the next look. Rotated files are ordered by time, and not by name, because some tools count up and others down.
The checksums are now kept [only in memory](host.md#a-position-that-confirms-no-guess).

## Files: moving on

A follower left a file once it had stood still for a second, and ordered rotated files by their last change. Both are in the hands of
whoever can write to the old file. With one writer that had not reopened its log, 100 of 252 lines were skipped, and nothing said so.

| Option | Why not |
|---|---|
| Move on at once | Workers reopen a log one after another. Their last lines would come out of order and without a position, and each ordinary rotation would look like a writer that never reopened. |
| Follow every version at once, each with a position | The spool has one small position for an input, and the files' lines would be mixed at every start. |
| **Move on a second after the next file has bytes** | Chosen. What comes later is read as from any file that was left. |

Versions are now ordered by when they were made. That alone reads too much: a backup, a `copytruncate` copy and an unpacked old log are all
made after the file that they precede. Each has its rule in `succession.go`, and where those are unsure they repeat lines and skip none.

We wanted no note for an ordinary `copytruncate` during a stop. But the files that it leaves are the same, in names, text and the order of their
times, as when the log was emptied once more afterwards. So it has a note, which only a host that was stopped at that moment gets.

## journalctl: a second wrong guess

We took `--boot=all` to mean all boots, and tried it on a journal that had only one. Of 6,001 records over three boots,
`journalctl --follow --no-tail` of systemd 252 printed 1, with `--boot=all` 1, and with `--merge` 6,001. See [early-bugs.md](early-bugs.md).

## Fuzzing

Six targets (lines, syslog, RELP, OTLP in both encodings, and the small decoders together) ran 6.4 to 7.4 million inputs
each and found nothing.

## A request is not the unit of refusal

OpenTelemetry's Collector sent 100 records, of which one was too large. It got 413, dropped all 100, and we sealed a count of one. No shipper splits a request, so
whoever could get one long line logged could take out the lines around it. OTLP now saves what fits and answers with `partial_success`. `--http` does the same and answers 422,
which shippers do not repeat and `curl --fail` does not take for success. To count the lines and refuse them all would have kept the old 413, and lost the good lines.

A body may have 30 MiB, since the Collector's default batch of 8,192 records passes 16 MiB at 2 kB each, and the buffer for a body of 16 MiB was 32 already. The lines of a larger one are
counted as they stream past. Records of OTLP and items of an array are not, and a `dropped` note without a count says so. With the Collector's exporter 0.165, in both encodings and
all eight compressions, 131,072 records of 2 kB came back, and the 16 large ones were counted.

## Protobuf is written as JSON field by field

The library's decoder gives up a whole record for one byte that is not UTF-8, and the text was then only in base64, where `grep` misses it. So was that of a body of bytes, a newer field, or a
record of over 16,384 messages. We could have mended the bytes before decoding, which cures only the first. A writer of our own cures all four, needs no bound on
messages, and makes no object for each value. It takes 6 µs for a record of 200 bytes with four attributes (busy). A fuzzer compares it with the library. Members now come in the order in which they were sent.

## Syslog that ends with a NUL

Python's `SysLogHandler` saved 0 of 50. To let the first ending decide for good fails in two ways: Python's first message may be a traceback, and an intruder may put a NUL into a first line.
All later messages would then wait for an end that never comes. So a newline always ends a message, and a traceback is several entries, as from any sender of lines.

## The text of requests is wiped

A request is decoded inside `seal.Erasing`, and the connection clears net/http's buffer whenever that has finished with it. To read requests with a loop of our own would have
given us that buffer outright, at the price of writing keep-alive and `Expect` again. `TestAThiefFindsNoEntryOfARequest` finds nothing after 1 to 4 s.

At first it failed once in twenty runs, with lz4's pooled buffers. We guessed that a busy machine had lengthened the collector's rest, and made that go by the heap's size. That was not the cause.
The first of the two cycles that were owed could be paid by cycles from before the request, and a pool outlasts one. Three are owed now.

The same test for keys used to find a batch's AES key for 3 s. The library's two copies are now overwritten through `reflect`, and the epoch secret's sharing and HKDF are done on the stack.
In 30 runs, the first theft then found nothing.

A tester then found that a second deflate stream in one body was confirmed and dropped, and that a line of JSON or markup in Python's first message passed for a second message. Any
bytes after what is packed now fail the request, and only a real priority shows a second message.

That test at first demanded no AES key at all, and failed once on a machine under full load. We take that for the copy on a signal's stack, which the threat model admits, but did not
see where the key lay. It now counts the keys: one may wait for the collector, and without the fix several do. That the epoch secret is never on the heap has a test of its own.
