# A search of JSON within JSON cost nine times a rebuild

Fixed.

**Found by** an independent tester.

**How it showed.** 100,000 lines of a container's log took 3.5 processor seconds to search, and 0.4 to rebuild.

**Cause.** A regular expression found each escape, and `json.Unmarshal` decoded it, once for the whole entry and again for each string.

**Fix.** [The views of an entry](../views-of-an-entry.md) are decoded by hand, into memory that is used again. That search takes 0.5 s.

**Tests.** `BenchmarkViews`, and `TestTheViewsOfAnEntryHaveABound`.
