# The guides

**Part.** Doubting.

**Subject.** What the users' pages say, and what stands beside the code instead.

The thirteen pages for operators, investigators and developers had grown to 28,500 words. Each fix had added a sentence, so rare cases stood beside the usual one, and terms such as
"sighting" and "marked" were used before any page explained them. Commit 12ec4e76 has those pages.

- **Squeezing the sentences** had been tried, and is what made them unreadable: the words that went were the ones that named the actor and the reason.
- **Merging the pages into seven** would have saved few words. Tests find the guides' commands by file and heading, and many links point at them.
- **Dividing by reader** was chosen. A page begins with the task, and gives the command, what it prints, and what to do otherwise. It leaves lists of flags to `--help`, and cites no rule by number.

The bytes of the store and the spool, the inputs' rare cases, the workloads' fields and the simulator's faults are now in a README beside their code. That is about 9,800 words, which were
moved and hardly rewritten. The pages kept about 16,600, with new explanations, so the whole is only some 2,000 words shorter.

Every block of commands stayed as it was, so the tests that follow the guides did not change. Those blocks are 1,800 words, since each repeats its paths.
