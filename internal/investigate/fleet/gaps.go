package fleet

import "github.com/shardwitness/shardwitness/rebuild"

// A host has several batches on their way at once, and a later one can arrive first. A
// rebuild at that moment finds a gap, which the host then fills. So a folder must not
// keep a gap for good. But neither may servers that withhold more the second time make a
// loss look milder. So a gap is taken back only for a proof of the entries that were missing.

// hasOnlyGaps reports whether r is damaged, and all its damage is gaps that it lists.
func hasOnlyGaps(r *rebuild.Report) bool {
	for kind := range r.Omitted {
		if kind.Verdict() == rebuild.Damaged {
			return false
		}
	}
	for _, finding := range r.Findings {
		if finding.Kind.Verdict() == rebuild.Damaged && finding.Kind != rebuild.Gap {
			return false
		}
	}
	return r.Verdict == rebuild.Damaged
}

// fillsGaps reports whether after is sound, and proves both what before proved and what it missed.
func fillsGaps(before, after *rebuild.Report) bool {
	if after.Verdict != rebuild.Intact && after.Verdict != rebuild.Open {
		return false
	}
	for _, life := range before.Lives {
		for _, stretch := range life.Proven {
			if !proves(after, life.Life, stretch.First, stretch.Last) {
				return false
			}
		}
	}
	for _, finding := range before.Findings {
		// A gap without entries has no last number. The entry after it shows that the chain is whole there.
		last := max(finding.First, finding.Last)
		if finding.Kind == rebuild.Gap && !proves(after, finding.Life, finding.First, last) {
			return false
		}
	}
	return true
}

// proves reports whether every entry of a life from first to last is valid in r.
func proves(r *rebuild.Report, life uint32, first, last uint64) bool {
	next := first
	for _, candidate := range r.Lives {
		if candidate.Life != life {
			continue
		}
		for _, stretch := range candidate.Proven {
			hasNoHoles := stretch.Entries == stretch.Last-stretch.First+1
			if hasNoHoles && stretch.First <= next && next <= stretch.Last {
				next = stretch.Last + 1
			}
		}
	}
	return next > last
}
