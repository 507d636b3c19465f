# What each input costs, and a trial with the real Collector

**Part.** Saving.

**Subject.** The speed of each input, and OpenTelemetry's Collector under faults.

**Status.** Stands.

## The Collector

Neither conda-forge nor Debian had it. We built 0.165.0 from its makers' Go modules, with the receiver `file_log`, the exporter `otlp_http` and a queue in `file_storage`.
It read 60,000 lines at 1,000 a second, of which one had 2 MiB. The emitter was killed five times, and then four servers were down for 35 s.

| Encoding | Further faults | Missing | Repeated |
|---|---|---|---|
| protobuf | none | the large line, with a `refused` finding of 1 | 0 |
| JSON | In the outage, the emitter was killed and the Collector restarted. | the same | 1,000 |

The repeats are the size of the ten requests that the Collector had open. A restart forgets which requests were taken, so they were stored again. Both outages were an `unreadable` finding.
Retries had no time limit. With the Collector's default it gives a request up after five minutes, which we did not try.

## Speeds

One emitter wrote to ten servers on loopback, all on eleven cores of a machine whose load was about 70. So these are single runs that can only be compared with each other.
The lines were random hexadecimal with log-normal lengths, 290 bytes on average. Requests had 1,000 lines, from eight connections. The time runs until the emitter counts the last as saved.

| Input | 10 lines | 400,000 lines, a second | The emitter's processor time for each |
|---|---|---|---|
| standard input | 91 ms | 157,000 | 8.3 µs |
| followed file | 127 ms | 134,000 | 8.8 µs |
| syslog over TCP | 92 ms | 174,000 | 7.8 µs |
| syslog over a Unix socket | 89 ms | 84,000 | 10.9 µs |
| RELP | 90 ms | 112,000 | 11.8 µs |
| HTTP | 92 ms | 117,000 | 11.8 µs |
| journal | 131 ms | 48,000 | 30.4 µs |
| OTLP in protobuf | 101 ms | 61,000 | 27.7 µs |
| OTLP in JSON | 92 ms | 51,000 | 34.2 µs |

Ten lines wait mostly for the linger, and in a file or a journal for the next look too. A journal's entry is several times as long as its line, and its profile is flat.
OTLP was the worst gap. It allocated for each record, and in JSON it walked each string byte by byte at every level.

## Faster OTLP

Four changes were added one by one. These are the medians of five alternating runs of the splitter's benchmarks, in µs of processor time for a record. Single runs differ by up to half.

| | Before | Strings are skipped by a search for their quote | One buffer for all records | Plain text is copied in runs | The lines have their room at once |
|---|---|---|---|---|---|
| protobuf | 4.0 | 3.6, with no change of its own | 4.0 | 3.0 | 2.5 |
| JSON | 7.9 | 5.9 | 6.2 | 6.1 | 6.2 |

By those figures we nearly dropped the one buffer. But `emit` collects garbage far more often than a benchmark does. Three alternating whole runs of 200,000 records, on the same busy machine, gave:

| | protobuf, thousands a second | µs for each | JSON, thousands a second | µs for each |
|---|---|---|---|---|
| Before | 47, 46, 56 | 30.6, 29.2, 24.5 | 41, 43, 42 | 32.9, 31.6, 32.1 |
| All but the one buffer | 47, 56, 53 | 26.2, 24.8, 24.9 | 48, 53, 47 | 27.9, 28.4, 28.7 |
| All four | 68, 77, 71 | 21.1, 21.6, 19.6 | 51, 55, 57 | 28.8, 24.9, 26.1 |

What is left is a hash of each request's lines, the standard library's two passes over JSON, and that a listener splits one request at a time, which bounds its memory.
