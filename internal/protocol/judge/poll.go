package judge

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// maxRejections bounds the stretches of rejected shares in a dossier. More are
// joined to the last.
const maxRejections = 256

// A Poll is what the servers have said about one epoch so far.
type Poll struct {
	Outlines [disperse.Servers]*chain.Outline // nil where none came; empty from a server that holds nothing
	Fetched  disperse.Set                     // have sent all that they are going to
	Usable   disperse.Set                     // were past starting when they were asked
	Ready    disperse.Set                     // were caught up, too
	// Doubted is the servers that are asked only for shares that are missing,
	// and no longer to explain their outlines.
	Doubted disperse.Set
	// Horizon is the last index that can have been saved when the rebuild began.
	// Nobody is waited for on account of later batches: a running host always
	// has some on their way.
	Horizon uint32
}

// heard returns the servers that can hold nothing that the case does not know of.
func (c *Case) heard(p *Poll) disperse.Set {
	heard := p.Fetched
	for server, o := range p.Outlines {
		if o != nil && c.Explains(o) {
			heard = heard.With(server)
		}
	}
	return heard
}

// Explains reports whether every header and checkpoint that o sums up is known
// and signed. An outline is never believed: it either matches what is proven,
// or its server is asked to show what it has.
func (c *Case) Explains(o *chain.Outline) bool {
	for i := range o.Spans {
		s := &o.Spans[i]
		if s.Indexes.Last == 0 {
			if c.branch(s.Tip) == nil {
				return false
			}
		} else if k := c.find(s.Indexes.Last, s.Tip); k == nil || k.branch == nil || k.base > s.Indexes.First {
			return false
		}
	}
	return true
}

// Shown reports whether a server has offered all that its outline claims.
func (c *Case) Shown(server int, o *chain.Outline) bool {
	for i := range o.Spans {
		s := &o.Spans[i]
		br, k := c.branch(s.Checkpoint), c.find(s.Indexes.Last, s.Tip)
		if br == nil || s.Indexes.First == 0 && !br.offered.Has(server) {
			return false
		}
		for index := s.Indexes.Last; index >= max(s.Indexes.First, 1); index-- {
			if k == nil || k.branch == nil || !k.offered.Has(server) {
				return false
			}
			k = c.find(index-1, k.Prev)
		}
	}
	return true
}

// without returns the servers that have answered and will supply nothing more at a position.
func (p *Poll) without(checkpoint chain.Hash, index uint32) disperse.Set {
	without := p.Fetched
	for server, o := range p.Outlines {
		if o != nil && !without.Has(server) && !o.Holds(checkpoint, index) {
			without = without.With(server)
		}
	}
	return without
}

// Wanted returns the servers whose answers could still change the dossier. It is
// empty once seven have been heard (R18) and everything signed is either opened
// or beyond the reach of all who remain.
func (c *Case) Wanted(p *Poll) (wanted disperse.Set) {
	if heard := c.heard(p); (heard & p.Usable).Len() < disperse.Quorum {
		wanted = disperse.Everyone &^ heard &^ p.Doubted
	}
	seek := func(offered disperse.Set, checkpoint chain.Hash, index uint32) {
		if could := disperse.Everyone &^ p.without(checkpoint, index); (offered | could).Len() >= disperse.Needed {
			wanted |= could
		}
	}
	for _, br := range c.branches {
		if !br.unlocked {
			seek(br.offered, br.Hash, 0)
		}
	}
	for k := range c.all {
		if k.branch != nil && k.branch.unlocked && !k.decoded && k.Index <= p.Horizon && wanted|p.Fetched != disperse.Everyone {
			seek(k.offered, k.Checkpoint, k.Index)
		}
	}
	return wanted
}

// Close ends the case, after a thorough try. The dossier has no branches if
// nothing was signed.
func (c *Case) Close(p *Poll) *Dossier {
	heard := c.heard(p)
	d := &Dossier{Life: c.court.Stream.Life, Epoch: c.epoch, Turnout: Turnout{(heard & p.Usable).Len(), (heard & p.Ready).Len()}}
	for _, br := range c.branches {
		if !br.unlocked {
			br.Lack = lackOf(br.offered, p.Ready&p.without(br.Hash, 0))
		}
		d.Branches = append(d.Branches, &br.Branch)
		br.Batches = make([]*Batch, 0, len(c.byIndex)/len(c.branches))
	}
	for k := range c.all {
		if k.branch == nil {
			continue
		}
		if k.shares = [disperse.Servers][]byte{}; !k.decoded {
			k.Lack = k.lack(p)
		}
		k.branch.Batches = append(k.branch.Batches, &k.Batch)
	}
	slices.SortFunc(d.Branches, func(a, b *Branch) int { return bytes.Compare(a.Hash[:], b.Hash[:]) })
	for _, br := range d.Branches {
		slices.SortFunc(br.Batches, compareBatches)
	}
	c.court.witness(d)
	c.reject(d)
	return d
}

func compareBatches(a, b *Batch) int {
	if a.Index != b.Index {
		return cmp.Compare(a.Index, b.Index)
	}
	return bytes.Compare(a.Fingerprint[:], b.Fingerprint[:])
}

func (k *candidate) lack(p *Poll) Lack {
	own := lackOf(k.offered, p.Ready&p.without(k.Checkpoint, k.Index))
	switch {
	case k.Index > p.Horizon:
		return Absent
	case k.branch.unlocked || own == Absent:
		return own
	}
	return k.branch.Lack // without the secret, its shares were not even tried
}

// reject fills in what was offered and did not pass.
func (c *Case) reject(d *Dossier) {
	d.forge(0, c.forgers)
	whole := Rejection{Count: c.unplaced}
	for _, br := range c.branches {
		whole.Count += br.badShares
	}
	if whole.Count > 0 {
		if len(d.Branches) > 0 {
			s := d.Span()
			whole.First, whole.Last = s.FirstSeq, s.NextSeq-1
		}
		d.addRejection(whole)
	}
	for index, head := range c.byIndex {
		var forgers disperse.Set
		var r Rejection
		for k := head; k != nil; k = k.rival {
			if k.branch != nil {
				r.First, r.Last, r.Count = k.FirstSeq, k.NextSeq()-1, r.Count+uint64(k.wrong.Len())
				continue
			}
			forgers, r.Count = forgers|k.offered, r.Count+uint64(k.offered.Len())
			if br := c.branch(k.Checkpoint); br != nil && r.First == 0 && k.Within(br.Checkpoint.FirstSeq) {
				r.First, r.Last = k.FirstSeq, k.NextSeq()-1 // where it claims to belong
			}
		}
		if r.Count > 0 {
			c.Wrong |= forgers
			d.forge(uint32(index), forgers)
			d.addRejection(r)
		}
	}
}

func (d *Dossier) forge(index uint32, by disperse.Set) {
	if by.Len() >= disperse.Needed {
		d.addForged(chain.Only(index))
	}
}

// addForged adds those of some indexes that come after all that are there.
func (d *Dossier) addForged(indexes chain.Range) {
	if n := len(d.Forged); n > 0 && indexes.First <= d.Forged[n-1].Last+1 {
		d.Forged[n-1].Last = max(d.Forged[n-1].Last, indexes.Last)
	} else {
		d.Forged = append(d.Forged, indexes)
	}
}

func (d *Dossier) addRejection(r Rejection) {
	if n := len(d.Rejected); n > 0 {
		last := &d.Rejected[n-1]
		if n == maxRejections || last.First <= r.First && r.First <= last.Last+1 && (last.First == 0) == (r.First == 0) {
			last.Last, last.Count = max(last.Last, r.Last), last.Count+r.Count
			return
		}
	}
	d.Rejected = append(d.Rejected, r)
}
