package ledger

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A fingerprintTable has the fingerprints that are known of one epoch, by index. They
// are most of a busy server's memory, so they lie in pages that are never copied.
type fingerprintTable struct {
	pages    []*fingerprintPage // nil where none is known
	lastPage *fingerprintPage   // is also in pages, which is seldom in the processor's cache
	rivals   map[uint32][]chain.Hash
}

const fingerprintsPerPage = 16

// A fingerprintPage has the first fingerprint that was known at each index, or zero.
type fingerprintPage [fingerprintsPerPage]chain.Hash

// slot returns the place of the first fingerprint at an index, or nil if it has no page.
func (t *fingerprintTable) slot(index uint32) *chain.Hash {
	page := int(index / fingerprintsPerPage)
	within := index % fingerprintsPerPage
	switch {
	case page == len(t.pages)-1:
		return &t.lastPage[within]
	case page < len(t.pages) && t.pages[page] != nil:
		return &t.pages[page][within]
	}
	return nil
}

// count returns how many fingerprints are known at an index.
func (t *fingerprintTable) count(index uint32) int {
	first := t.slot(index)
	if first == nil || *first == (chain.Hash{}) {
		return 0
	}
	return 1 + len(t.rivals[index])
}

func (t *fingerprintTable) has(index uint32, fingerprint chain.Hash) bool {
	if t.count(index) == 0 {
		return false
	}
	return *t.slot(index) == fingerprint || slices.Contains(t.rivals[index], fingerprint)
}

// add notes a fingerprint, unless it is known. The index is a well-formed header's.
func (t *fingerprintTable) add(index uint32, fingerprint chain.Hash) {
	first := t.slot(index)
	if first == nil {
		t.addPage(int(index / fingerprintsPerPage))
		first = t.slot(index)
	}
	if *first == (chain.Hash{}) {
		*first = fingerprint
		return
	}
	if t.has(index, fingerprint) {
		return
	}
	if t.rivals == nil {
		t.rivals = map[uint32][]chain.Hash{}
	}
	t.rivals[index] = append(t.rivals[index], fingerprint)
}

func (t *fingerprintTable) addPage(page int) {
	missing := max(0, page+1-len(t.pages))
	t.pages = append(t.pages, make([]*fingerprintPage, missing)...)
	t.pages[page] = new(fingerprintPage)
	t.lastPage = t.pages[len(t.pages)-1]
}
