# The remote tier

**Part.** Keeping.

**Subject.** Old segments in an object store.

**Status.** Stands.

## The problem

1.17 PB does not fit a machine, so old segments go to an S3 store. That store can be down, slow or wrong, and the server must not turn any of those
into "absent" or into lost data.

## The indexes stay

The first plan left only a name on the local disk. Then outlines, statements, expiry and making a lost catalogue again would all have waited for
the remote store, and a server could not have started without it. Indexes are 0.30% of a merged segment ([second-merge.md](second-merge.md)), or about 3.5 TB at full size
(extrapolated), so we keep them. Only reading records goes to the remote store. We did not build the first plan.

## What counts as damage

- No answer, a late one, or a broken connection is an error for that read, and no loss. The server does not count as ready until the store answers again.
- A missing object is a hole, and stops being one if it comes back. At first it was a hole only if the bucket still had an object called `label`, so that
  a mistyped prefix would not have a petabyte repaired. But a bucket that is emptied loses its label too, and its server stayed ready with nothing.
  We could have kept the label, and had the server wait for the operator. We took it out: waiting leaves the data on fewer servers, and a needless repair
  now costs only traffic and room, and raises an alert at once.
- A block that fails its checksum is fetched once more, and is then a hole. The segment is rewritten an hour later at the earliest, and rewriting tries the
  marked blocks again. So a proxy that spoiled bytes for a while costs some repair, and no data.

An upload is read back whole and compared before the local copy goes. That doubles the traffic, but the store's own checksums only say what it received.

## Refilling a lost bucket

Repaired records are newly written, so they used to stay local for a week, and filled the disk. We could have moved segments by the dates of their records, but repair and live writes
share segments. So the oldest local ones now move whenever the disk is two thirds full, whatever their age. That also covers a disk that is simply too small.
Repair can be faster than the remote store, so it waits while the disk is seven eighths full and there is enough to move.

## Moves that are seen to fail

With a wrong bucket or key, a server started and said `ready`, and nothing showed for a week. A missing right to abort uploads showed only at the first expiry, and then stopped all moves.
So a server now puts, reads, lists and removes one small object at its start. It still starts if that fails, since it can take writes for days without its bucket.

A bucket with versions only hid what was removed. A warning would have left purged shares there, so each version is now removed. That costs no listing in a bucket without versions, since a HEAD says which kind it is.
Under Object Lock the probe's own version cannot go either, so that one refusal is only logged, and a missing right to remove versions shows as late as the first expiry.

## Parts side by side

`BenchmarkMove` moves 256 MiB to versitygw, behind a proxy that adds 30 ms to each request and the time of 90 MB/s. The two ran in turn, on 11 shared cores at a load of 30 to 85.

| | MB/s, three runs |
|---|---|
| One part of 16 MiB at a time | 28, 28, 26 |
| Eight of 8 MiB, both up and back | 135, 120, 103 |

**That misses the 240 MB/s of a server at full load.** The proxy's delays alone would allow 270, so the rest is the local S3 server's work, the checksums, and the steps that do not overlap. That was not profiled.

## Segments side by side

Up to four segments now move at once, by the server's memory, at 64 MiB each. We had planned only to overlap one segment's reading back with the next one's upload. Several moves do that too, and
also let each read from a spinning disk of its own. The scrub had asked for one range of 8 MiB at a time, and now asks for up to eight. The benchmark has four segments of 256 MiB.

| MB/s, three runs in turn | One at a time | Four |
|---|---|---|
| versitygw, 16 idle cores: moving (635a0af0, with one segment, and 03f3396e) | 132, 135, 136 | 313, 405, 410 |
| the same: scrubbing | | 329, 335, 344 |
| SeaweedFS 4.18, 11 shared cores at a load of 70 to 180: moving | 62, 51, 51 | 64, **failed**, 99 |
| the same: scrubbing | 45, 43, 45 | 272, none, 265 |

So moves meet the 240 MB/s against versitygw. SeaweedFS shared the starved cores, so its figures show little more than that it works. In the failed run it answered "internal error". A later run logged that its own assigning of volumes had failed, which is the likely cause.
A server tries such a move again. A full bucket needs 450 MB/s for a scrub in 30 days, so at this distance its pass would take 40.

A cloud charges for that traffic. With `--remote-scrub-rate` the bucket gets a pass of its own, so that a low rate does not hold up the scrub of the data folder.

## How it is tested

`go test -tags integration ./internal/server/store` builds and starts versitygw, behind a proxy that hangs up, stays silent or flips bits, and fails every local step
of a move in turn. Building versitygw took 3.5 CPU-minutes, which is why these tests are not in plain `make test`, and why it has its own module in `tools/s3`.

## Not done

Nothing was measured against a real, distant S3 store. A read fetches 1 MiB at a time and one range after another, so a single reader will be bound by
round trips.
