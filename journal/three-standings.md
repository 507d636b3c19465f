# Three standings

**Part.** Keeping.

**Subject.** A server is confirmed, known to lack something, or unconfirmed.

**Status.** Stands.

## The problem

`status` had two words for a server: it counted towards the margin, or saved entries were nearer to AT RISK. Each doubt had to be rounded to one of them, and six bugs were the roundings.
[An image on its own disk](bugs/image-on-the-same-device.md) counted, since the alarm would have lasted for days after each boot. A [plain start](bugs/at-risk-after-a-plain-start.md),
[many holes](bugs/many-holes-cannot-be-matched.md), a [quiet hold](bugs/quiet-hold-unsettles-other-hosts.md), a [wider purge](bugs/wider-purge-after-a-missed-clearance.md)
and [liars](bugs/liars-keep-servers-unsettled.md) raised the alarm with nothing lost.

## What we chose

A third word. The proven margin counts confirmed servers, and the margin at best adds the unconfirmed. AT RISK needs the second to be negative. No doubt was removed, and none is passed off as knowledge.

| Question | Answer | What lost, and why |
|---|---|---|
| Is a server that does not answer lacking? | No. | It may be the asker's network. Four that are down stop writes, which pages anyway. |
| Does `status` exit with 0 if it cannot confirm? | No, with 3, as before. | A real lack can look the same, and a script may go on to wipe a disk. |
| Does `--wait` wait for the reading after a boot? | Only with `--confirmed`. | At 44 hours for a disk of 24 TB, rebooting ten servers in turn would take 18 days. |
| Do the samples after a boot stay? | Yes. | Without them an image that is half zeros would be `ready` until the reading came to its holes. |
| How does `status` learn of unread bytes? | From a ready server's `unverified_bytes`, which was always 0. | A fifth question would make a server at 450 ms unreachable within the default timeout. A new field would make new servers unreachable to an old `status` during an upgrade. |

## Wrong guesses

- We took `behind_entries` for knowledge. It is an estimate from lists, and counts doubts: a server that held all of a stream with 148 holes said 265 for a moment after its start.
  So being behind shows a lack only once repair has really stored something in that round. The server says so by giving a time to go.
- We took "erased what others keep for a hold" for knowledge. It counts a peer that is not heard as a keeper, so six whole servers said it beside a quiet hold on another host.
- We expected four wiped servers that cannot fetch to be AT RISK. But they hear the same of an unsaved batch on three liars and three honest servers, until a later header of its host shows that it was saved.
- We first left lost keys and failed fetches among the doubts, although [both can be known](bugs/known-lack-is-called-unconfirmed.md).

## The cost

One real risk is only "cannot be confirmed", which [pages only after half an hour](bugs/four-stuck-servers-page-nobody.md): four servers that can fetch nothing, and hold no later header of the hosts whose entries they lack.
Each boot is followed by a reading of all disks. Its effect on the time to save was not measured; it gives way to commits, as the reading of a copy does.
