# Verdicts for hosts that come and go

**Part.** Rebuilding.

**Subject.** When a host is `absent` or `retired`, and what a registrar's word counts for in a rebuild.

**Status.** Stands.

A host that was gone kept every later window `open`, and a newcomer every earlier one. At 1% of churn a day, 17 of 40,000 hosts go in each hour. So no run over the fleet could exit with 0.

## A registrar's enrollment

A host's thief cannot sign for the past. A registrar's thief can: he enrolls a rival under the same number, and seals any epochs that he likes.

| Option | Outcome |
|---|---|
| The verdict drops what no four servers name. | The reading would still follow the false epochs, in choosing a window's start, heirs and signed ends. |
| The prover asks, and waits for statements when it must. | It would block inside another server's answer. |
| **Decide once, before anything is read.** | Chosen. The prover takes all else for unsigned, which liars could always send. The verdict only refuses a bundle that breaks the rule. |

The first design also passed over an enrollment if four servers named another. That is sound only while no honest server ever holds a rival, so it was left out.
Seven denials need no such argument. The price is `incomplete`, with all entries, while three liars show a rival and an honest server is down.

A census asks for statements too, once the cluster has a registrar. A list of names, which is what a fleet's rebuild uses, does so only for lives that fewer than four list.

## Retirement

A retirement takes away only open ends. In 1,500 random histories of up to three lives, the valid entries were the same with and without their retirements, and no `absent` host had any.
The two verifiers gave the same verdict on all: 116 were `absent` and 82 `retired`.

- **The slack is 190 s,** and not the two minutes of the first design. A thief can renew a notice for a running host each minute, dated two minutes back. An idle host then had an epoch in which it was `absent`.
- **A retirement may name a later epoch than is shown.** At first it had to name the very one. But a killed host's last checkpoint can be on one server, and a new disk there would have opened all later windows for good.
- **A clean stop needs no slack.** The host has sealed its end, and a thief could have given notice at that moment.
- **`retired` is a verdict of its own.** The first design had only `absent`, which left the 17 hosts of each hour `open`. To call them `intact` would let a registrar's thief close a window in which the host was stopped. To call them `absent` would deny their entries.
- **A host that is killed inside the window stays `open`.** Its tail may be lost. So a fleet gets 0 only if it stops its hosts before it destroys them.
- **A host between two lives is `absent`,** as it was before the second began.
- **A newcomer needs its first checkpoint's receipts.** One that died before it sealed them keeps earlier windows `open`. Its clock alone would let a running host pass for one that is yet to come.

A wrong guess: that the last life speaks for a host. A thief can begin a life and retire it, and `watch`, `hosts`, `audit` and `search` then passed over the true one's stop. They now go by the last life that is not retired.

Another: that four servers' word for an enrollment is enough. A thief can have a new life agreed today, date it last week, and seal no receipts. Last week's window was then `intact`, with his entries beside the true ones.
Such a life now needs one checkpoint that was witnessed by the window's end. An honest one lacks that only if the window lies wholly inside an outage.

An attack by another author found four more.

- A fleet's run dropped the last stop of a `retired` host, though an intruder may have stopped it weeks before. That is a blind spot again.
- `--life 2` called a host `absent` while its first life ran. One life alone is now judged as before.
- A mistyped `stop` of a number that was never used made its host `open`. One below a later life still does, outside later windows, since it may have sealed what it never saved.
- Without registrars, a whole cut can predate the revocation by months. So it counts as a retirement only with them.

With real programs, 24 hosts wrote 200 entries a second each while three servers lied. Four hosts were added, six reinstalled and seven retired, and five of those 13 were killed.
`audit`, `rebuild --all`, `search` and `watch` exited with 0 under each of five kinds of lies, for windows that left out the kills. The hosts that were not killed gave back as many entries as they had saved.

Earlier evidence would have changed its verdict, from `open` to `absent`. So new bundles end their parameters with one more byte.

## Lists

Each whole cut stayed in the list of heads, as two frames, and readers refuse over 524,288. That was reached after 21 months. The list for expiry would have lasted for six years.
Peers sent each other all their cuts whenever one differed.

Buckets by a hash of the name do not help there, since each week's cuts touch all of them. Whole cuts never rise again, so those are grouped by their dates.

These figures are from `TestThreeYearsOfChurnLeaveTheListsAsShortAsOneRetention -ended-a-day 400`, with ten real servers in one process, and no running hosts.

| After three years | Without the change | With it |
|---|---|---|
| Expired lives in a list of the fleet, or for expiry | 438,000 | 36,000 |
| Cuts that are sent to a peer which lacks a week's 2,800 | 438,000 | 12,400 |

That run's profile showed a third of all time in the peers' lists of stretches, which looked up each expired life only to leave it out. They now skip those.

**What still grows.** A server keeps every cut, in memory and in one file of some 30 MB for each year. It writes that file anew for each 1,024 cuts that it takes, which cost about 0.8 processor seconds after three years.
A weekly expiry of 80,000 lives would thus take each server about a minute, and 8 GB of writes. A file for each group would end that.

[The specification](../docs/protocol/verdict.md#7-the-lives-together) has the exact rules.
