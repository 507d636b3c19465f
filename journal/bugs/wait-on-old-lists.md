# `status --wait` succeeded on lists that were older than a saved batch

Fixed.

**How it showed.** A server learns what it has missed from its peers' lists. In a large fleet those are 30 s apart, and a peer can take longer
over one. Meanwhile the server said that it lacked nothing, and the runbook went on to the next disk.

**Cause.** A status did not say how old its knowledge was.

**Fix.** It says when the lists were asked for on which it rests. `status --wait` goes on until that is later than its own start, on all ten. Only
durations are compared, so no clock has to be right. Up to three slow lists are left out if the others suffice, so a liar's does not hold up an idle cluster.
Without `--wait`, the table says for how many seconds it cannot vouch.

**Cost.** The wait takes about a second more, and up to 30 s and the reading of a list in a large fleet. The Status message has a new field.

**Tests.** `TestStatusWaitsForListsThatShowAllThatIsSaved`, `TestTheComparisonIsAsOldAsTheListsThatItNeeds`.

**Found by** someone whom this entry did not record when it was written.
