# `--ip` slowed with each further network

Fixed.

**Found by** an independent tester.

**How it showed.** On 50,000 entries, 1, 1,000 and 10,000 addresses took 0.2, 0.9 and 8.7 s.

**Cause.** Each address of an entry was compared with each network in turn.

**Fix.** The networks are sorted, those inside another are dropped, and one binary search finds the only one that can have an address.

**Cost.** None. In `BenchmarkNetworks`, on a busy machine, a line takes 0.7 µs with one network, and 1.0 µs with 10,000.

**Tests.** `TestManyNetworksHaveJustTheAddressesThatOneOfThemHas`.
