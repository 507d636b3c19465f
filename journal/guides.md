# The guides

**Part.** Doubting.

**Subject.** What the users' pages say, and what stands beside the code instead.

**Status.** Stands.

The thirteen pages for operators, investigators and developers had grown to 28,500 words. Each fix had added a sentence, so rare cases stood beside the usual one, and terms such as
"sighting" and "marked" were used before any page explained them. Commit 12ec4e76 has those pages.

- **Squeezing the sentences** had been tried, and is what made them unreadable: the words that went were the ones that named the actor and the reason.
- **Merging the pages into seven** would have saved few words. Tests find the guides' commands by file and heading, and many links point at them.
- **Dividing by reader** was chosen. A page begins with the task, and gives the command, what it prints, and what to do otherwise. It leaves lists of flags to `--help`, and cites no rule by number.

The bytes of the store and the spool, the inputs' rare cases, the workloads' fields and the simulator's faults are now in a README beside their code. That is about 9,800 words, which were
moved and hardly rewritten. The pages kept about 16,600, with new explanations, so the whole is only some 2,000 words shorter.

Every block of commands stayed as it was, so the tests that follow the guides did not change. Those blocks are 1,800 words, since each repeats its paths.

## A first reader

The reader was a model that had seen neither the code nor the pages. It wrote down thirty questions, and answered them from the pages of 8d751fd4.

| Who asks | The questions | No answer, or a wrong one |
|---|---|---|
| An operator | Installing; sizing; ports; adding, reinstalling and retiring a host; a dead disk; a breached server; a full disk; upgrading; expiry; holds; an alert at night; backups; what expires. | **The purge failed for a registrar's host,** for want of a `recall`. Its test had hosts of the authority only. The row for space did not say whether it included its 11%. Nothing said which alerts can wait, that `ready` is not "caught up", or that `delegate` takes names from the authority for good. |
| An investigator | Finding an address; verdicts and exit codes; thirteen lines for a lawyer; an unsent spool; a period, and by whose clock; which server lied; getting and ending access. | "On each host" read as an order to stop the whole fleet's emitters. The exit codes of `salvage` had been cut, and running an emitter from a clean machine had no command. |
| A Go developer | Embedding the emitter; when an entry is safe; how to build. | All three: there was no page. |
| An auditor | Why seven; why a thief cannot replace an entry; what three servers learn; what is not promised; whether a verifier could be written. | None. The last was judged from three of the formats' pages, and no verifier was written. |

The pages were mended for these. Still no page gives steps for going back to an earlier release.

The reader also ran the README's commands but `make test`, the installation from the unpacked .deb with a stand-in for `systemctl`, an investigation with both verifiers, and the runbooks for expiry, a disk, re-keying and full disks. Only the purge failed.

Four messages misled, all because the authority does not know a registrar's hosts. `hold` and `release` said that they covered "no enrolled host", `allowance set` counted none, and `purge` blamed a forgetful authority. Those are mended.
`recall` still calls such a life "forgotten", and `publish` warns of a revoked grant even if the file revokes none.

## What shortening the specification had lost

A check of the promises found that a rule was gone: how long a life that is cut whole stays in the fleet's lists. So the protocol, the threat model, the limits and the promises of 12ec4e76 were
then read against the new pages, by a model that had not written those. No numbered promise was missing. About 65 smaller rules and limits were, though a user or an auditor can observe them, and they
came back in 1,350 words. Most had been moved to the journal as tuning. They were restored from the old text, and not checked against the code again.

## A second attempt, which missed its target

At abd86f5f the pages under `docs/` had 74,200 words, and the changelog 8,300. The aim was 45,000 for those pages. **They ended at about 79,500.** Only the changelog shrank, to 4,500, by losing its lists of fixes.

- The rules of the verdict stood in this journal and in the Python verifier. [Stating them](../docs/protocol/verdict.md), and R33 and R38 as tables, added about 4,000 words. An independent reader then held
  them against the Go code, and found four rules wrong and eight missing. So a specification that is written from one verifier needs a reading against the other.
- The protocol and the formats now have 38,000 words, and the promises, the figures and the known issues 8,300. That is over the target before any guide.
- We had guessed that the guides repeat `--help` and each other. Taking that out of the five longest for operators saved about 500 of their 17,000 words. Nearly every other sentence is a step, a limit or a reason.
  Their densest paragraphs became lists and tables, which are easier to follow and no shorter.

Moving the wire's format or the lab's pages beside their code would have lowered the count, and spared no reader a word. So a shorter manual needs a product with fewer rules.
