package server

import "github.com/shardwitness/shardwitness/internal/protocol/chain"

// prints are the fingerprints that are known of one epoch, by index. They are
// most of a busy server's memory, so they lie in pages that are never copied.
type prints struct {
	pages  []*page // nil where none is known
	last   *page   // of pages, which is seldom in the cache
	rivals map[uint32][]chain.Hash
}

// A page has the first fingerprint that was known at each index, or zero.
type page [16]chain.Hash

// slot returns nil if index has no page.
func (p *prints) slot(index uint32) *chain.Hash {
	switch n := int(index) / len(page{}); {
	case n == len(p.pages)-1:
		return &p.last[int(index)%len(page{})]
	case n < len(p.pages) && p.pages[n] != nil:
		return &p.pages[n][int(index)%len(page{})]
	}
	return nil
}

// recall looks for a fingerprint, and counts those known at its index.
func (p *prints) recall(index uint32, fingerprint chain.Hash) (found bool, known int) {
	first := p.slot(index)
	if first == nil || *first == (chain.Hash{}) {
		return false, 0
	}
	found = *first == fingerprint
	for _, rival := range p.rivals[index] {
		found = found || rival == fingerprint
	}
	return found, 1 + len(p.rivals[index])
}

// remember adds a fingerprint, unless it is known. The index is a well-formed header's.
func (p *prints) remember(index uint32, fingerprint chain.Hash) {
	if p.slot(index) == nil {
		n := int(index) / len(page{})
		p.pages = append(p.pages, make([]*page, max(0, n+1-len(p.pages)))...)
		p.pages[n] = new(page)
		p.last = p.pages[len(p.pages)-1]
	}
	if found, known := p.recall(index, fingerprint); known == 0 {
		*p.slot(index) = fingerprint
	} else if !found {
		if p.rivals == nil {
			p.rivals = map[uint32][]chain.Hash{}
		}
		p.rivals[index] = append(p.rivals[index], fingerprint)
	}
}
