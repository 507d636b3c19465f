# One account for a rebuild's waiting

**Part.** Rebuilding.

**Subject.** How the sum of a rebuild's waits is bounded, and what a run does while it has time and when it has none.

**Status.** Stands.

Each wait had [a bound of its own](liars-and-a-rebuilds-time.md), and their sum had none. In the simulator, a rebuild of one entry [took 284 s](bugs/liars-hold-a-rebuild-for-minutes.md).
Yet the same rebuild [gave up after 200 ms](bugs/short-outage-leaves-holes-in-a-rebuild.md) on servers that restarted.

## The rule

A run has four times the patience. Each step that waits for servers is charged, in looks of a tenth of the patience, and steps that wait side by side count once. A step that proves an epoch
gets its time back, and [true shares earn time as they arrive](bugs/slow-holder-is-given-up.md). Time is free while four servers send long answers, since one of them is honest and the link is then the cause.

While the account lasts, a step waits for servers that have gone away. Once it is spent, bytes earn no more time, and a server that has wasted a patience on a host gets only about as long as the others.
So the first liar can take 40 s, and each of the other two 10 s. Six kinds of liar took 44 to 53 s on a simulated clock.

## What lost

The first three were only reasoned through.

- **Charge the waste that is already counted for each server.** That includes answers which nobody waited for, so liars could spend the account beside seven honest servers.
- **Wait for nobody once the account is spent.** Liars could spend it at the first listing, and a slow honest holder would then lose all its entries. `TestLiarsWhoSpendTheAccountCostASlowHolderNothing` guards against that.
- **Give all time back whenever anything is proven.** Liars could then take 39 s between any two epochs.
- **Hurry only the questions that are put afterwards.** We built that first, and the simulator's rebuild still took 133 s. Chunks waited for a liar's listing, three tries each, before they asked him for a share.
  Now that listing is not waited for, and questions that are under way or stand in line are withdrawn too.
- **Hold the wait for a restart against the server.** We built that too, and took it out. Two restarts would have had an honest holder hurried for the rest of a fleet's run.
- **Count only answers that have ended.** We built that, and it lost the entries of a holder behind a narrow link.

## Cost

An honest holder can look like such a liar. If it is needed, and chokes on more than about a dozen epochs, or brings under 16 KiB of true shares a second for long, while no three others are sending, the run goes without it and says `incomplete`.
`--from` or a higher `--patience` then gets the entries. An earlier attempt [chose the wait instead](bugs/slow-liars-hold-an-audit.md), which broke promise 43.

The counts for each server remain, since the account does not say who is to blame.
