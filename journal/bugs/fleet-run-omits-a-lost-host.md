# Runs over the fleet left out a host that a rebuild calls damaged

Fixed.

**How it showed.** A new host saved while three servers were down, and four of its holders then got empty disks. A rebuild of it said `truncated`. But `audit`, `search` and `rebuild --all` exited with 0 and never named it, and `hosts` listed it only now and then.

**Cause.** The list of hosts ended with the first seven servers that had shown all that they list. Those that hold less have less to show, so they finished first.

**Fix.** The other servers now get the time that a rebuild gives a signed end (R35), and as much again for as long as they show further streams.

**What was considered.** To call the list incomplete when that time runs out would let one liar do so to every run, beside seven honest servers (promise 21). A server that is slower still goes unheard, as it does in a rebuild of that host alone.

**Cost.** A silent server holds up the list by 0.7 s, and by up to 5 s more if the others were slow too.

**Test.** `TestAHostThatSevenHaveLostIsStillListed` in `internal/investigate/gather`.

**Found by** an independent tester.
