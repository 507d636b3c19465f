# Repeated requests: each has a position, as a file does

**Part.** Saving.

**Subject.** A request with a key is stored once, whenever it comes again.

**Status.** Stands.

**Problem.** A client that hears no 200 sends its request again. The emitter remembered a request only in memory, only after a try had failed, and only if that try had lasted half a second.
Testers had one request with an `Idempotency-Key` stored up to four times, and had a new request without a key confirmed at the place of an older one.

**Decision.** A request with a key has a position in the spool, which counts its sealed entries and goes into one batch with each of them. Every try skips that many. No clock is involved, and the spool's format is unchanged.

## What names a request

| Option | Outcome |
|---|---|
| The key alone | It tells a thief nothing. But a client whose counter starts again would get 200 for entries that were never stored. |
| The key, and the body's size or a few bits of its checksum | The same loss, only rarer. |
| One digest of the key and the body | **Chosen.** The key is not kept, so a thief can test guesses of a body only if he also guesses its key. |

With a key that can be guessed, no scheme does better: whatever lets a restarted emitter recognize a body lets the thief of its disk do so. The guide therefore asks for random keys.

## What happens at the bound

The emitter keeps 4,096 confirmed keys and 4,096 unconfirmed ones, which is about 450 KB of the spool's state. Confirmed keys have to give way, or a busy client would be stopped after 4,096 requests.
We first meant to answer 429 for as long as the unconfirmed ones are full. But clients that crash never come back for their keys, so that would in time shut a listener for good.
It answers 429 while the oldest is unsaved, and after that drops it with a note.

## Without a key

Two histories look the same. A client gives up on A, has B confirmed, and sends A. It may be repeating A, which should be stored once. Or A may have happened again, and should follow B.
A copy misleads less than a wrong last state, so A is stored again, with a note. That costs shippers with several requests under way some copies after an outage, which they did not get before.
OpenTelemetry's are spared, since their records have dates, which make an equal record the same event. Looking for dates in plain lines would be a guess, and was not built.

One guess from elapsed time is left. Some clients send a request and hang up without waiting, and their equal requests are all new. They differ from a client that times out only in how long they stay.

| Rule for a request without a key or date, whose client has left | What it breaks |
|---|---|
| An equal one is always a repetition. | The equal requests of a client that never waits are lost. |
| An equal one is never a repetition. | On slow disks every timeout adds a copy, and an impatient client is never confirmed. |
| It is a repetition while the first is unsaved. | Both, in an outage and after it. |
| It is a repetition if the client stayed half a second, by the emitter's clock. | [Every try in a pause, or with a shorter timeout, was stored.](bugs/timeouts-in-a-pause-are-stored-again.md) |
| It is a repetition if the client stayed 80 ms, by the kernel's. | **Kept.** After a shorter stay it is stored again, with a note. Up to half a second it is merged, with a note. |

Merging is the default, and we hold it safe. It takes a client that has waited and got no 200, so nothing that was confirmed is lost, and the text is in the stream.
What can be lost is the count of an event whose client gave up for good, just before an equal one. Storing every try instead would never confirm an impatient client on slow disks.

Such a request is still forgotten at a restart, and two minutes after its save, since its digest would let a thief test guesses.
