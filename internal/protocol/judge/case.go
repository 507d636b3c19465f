package judge

import (
	"bytes"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// maxHeaders bounds what one server may offer to one case. An honest server can hold
// more of an epoch than that, which then takes a case for each slice of it.
const maxHeaders = 4 * chain.MaxEpochBatches

// Batches are decoded in groups that fit into the processor's nearest cache.
const (
	groupBatches = 8
	groupBytes   = 16 << 10
)

// A Case is an epoch that is being put together. Servers' answers can be added
// between tries, and nothing is checked twice.
type Case struct {
	court    *Court
	epoch    uint32
	indexes  chain.Range // of the batches that it is about
	branches []*branch
	byIndex  []*candidate // each heads a list of rivals
	fresh    bool         // headers or checkpoints came since the last try

	checkpoints, headers [disperse.Servers]int // offered
	forgers              disperse.Set          // offered a bad checkpoint
	unplaced             uint64                // bad checkpoints and unreadable runs

	// Wrong is the servers that offered something that failed.
	Wrong disperse.Set
	// Excess is the servers that offered too much for all of it to be looked at.
	Excess disperse.Set
	// Liars is the servers that offered what no honest one does, whatever a thief has given
	// it: something that has no place, a batch twice, or a batch without its checkpoint.
	Liars disperse.Set
	// Reached is the first index of the last run that was taken from each server.
	Reached [disperse.Servers]uint32
	// Starved means that the court had no room for something. The case must not be closed.
	Starved bool
}

type branch struct {
	Branch
	raw            []byte
	keyShares      [disperse.Servers]disperse.Secret
	offered, tried disperse.Set // key shares
	badShares      uint64
	opener         *chain.Opener
	unlocked       bool // its batches can be judged
}

// A candidate is a header as servers offered it, signed or not.
type candidate struct {
	Batch
	rival      *candidate
	branch     *branch           // set once the header is known to be signed
	signatures []trust.Signature // other than the first
	checked    int               // signatures that failed
	base       uint32            // the lowest index that signed headers chain it to

	shares         [disperse.Servers][]byte
	offered, tried disperse.Set
	wrong          disperse.Set
	decoded        bool
	hasRoom        bool // to be opened
}

// NewCase opens the case of one epoch.
func (c *Court) NewCase(epoch uint32) *Case {
	return &Case{court: c, epoch: epoch, indexes: chain.Everything}
}

// Restrict makes c the case of one slice of its epoch. Other batches are passed over.
func (c *Case) Restrict(indexes chain.Range) { c.indexes = indexes }

// Headers returns how many headers a server has offered.
func (c *Case) Headers(server int) int { return c.headers[server] }

// AddCheckpoint takes what a server offers as the epoch's checkpoint, and its key share.
func (c *Case) AddCheckpoint(server int, raw []byte, keyShare *disperse.Secret) {
	if c.checkpoints[server]++; c.checkpoints[server] > 2*chain.MaxCandidates {
		c.Excess = c.Excess.With(server)
		return
	}
	br := c.branchOf(raw)
	if br == nil {
		c.forgers = c.forgers.With(server)
		c.AddJunk(server)
		return
	}
	if c.court.Sealed {
		br.offered = br.offered.With(server)
	}
	if keyShare == nil || br.offered.Has(server) {
		return
	}
	br.keyShares[server], br.offered = *keyShare, br.offered.With(server)
	if !br.Checkpoint.IsKeyShare(server, keyShare) {
		br.badShares++
		c.Wrong = c.Wrong.With(server)
	}
}

// branchOf returns nil unless raw is a signed checkpoint of this epoch.
func (c *Case) branchOf(raw []byte) *branch {
	for _, br := range c.branches {
		if bytes.Equal(br.raw, raw) {
			return br
		}
	}
	checkpoint, err := chain.ParseCheckpoint(raw)
	if err != nil || checkpoint.Epoch != c.epoch {
		return nil
	}
	hash := checkpoint.Hash()
	if br := c.branch(hash); br != nil {
		return br // another signature over the same contents
	}
	if !c.court.verify(checkpoint) {
		return nil
	}
	br := &branch{Branch: Branch{Checkpoint: checkpoint, Hash: hash}, raw: raw}
	c.branches, c.fresh = append(c.branches, br), true
	return br
}

func (c *Case) branch(hash chain.Hash) *branch {
	for _, br := range c.branches {
		if br.Hash == hash {
			return br
		}
	}
	return nil
}

// AddJunk notes that a server offered something that has no place at all.
func (c *Case) AddJunk(server int) {
	c.Wrong = c.Wrong.With(server)
	c.Liars = c.Liars.With(server)
	c.unplaced++
}

// AddRun takes a run of a server's shares, which must last until the case is closed.
func (c *Case) AddRun(server int, run []byte) {
	shares, err := chain.ParseRunWith(c.court.shares[:0], run, c.fingerprint)
	if c.court.shares = shares; err != nil || (shares[0].Data == nil) != c.court.Sealed {
		c.AddJunk(server)
		return
	}
	if c.branch(shares[0].Checkpoint) == nil {
		c.Liars = c.Liars.With(server) // a server sends its checkpoints first
	}
	first := shares[0].Index
	shares = slices.DeleteFunc(shares, func(s chain.Share) bool { return !c.indexes.Has(s.Index) })
	if len(shares) == 0 || c.Starved {
		return
	}
	c.headers[server] += len(shares)
	if c.headers[server] > maxHeaders {
		c.Excess = c.Excess.With(server)
		return
	}
	c.Reached[server] = first
	if more := int(shares[len(shares)-1].Index) + 1 - len(c.byIndex); more > 0 {
		if !c.mayTake(more * pointerSize) {
			return
		}
		c.byIndex = append(c.byIndex, make([]*candidate, more)...)
	}
	for i := range shares {
		c.addShare(server, &shares[i])
	}
	c.fresh = true
}

func (c *Case) mayTake(bytes int) bool {
	c.Starved = c.Starved || !c.court.mayTake(bytes)
	return !c.Starved
}

// fingerprint hashes a header unless another server has offered the very same.
func (c *Case) fingerprint(h *chain.Header) chain.Hash {
	if int(h.Index) < len(c.byIndex) {
		for k := c.byIndex[h.Index]; k != nil; k = k.rival {
			if k.Header == *h {
				return k.Fingerprint
			}
		}
	}
	return h.Sum()
}

func (c *Case) addShare(server int, s *chain.Share) {
	k, own := c.byIndex[s.Index], 0
	for ; k != nil && k.Fingerprint != s.Fingerprint; k = k.rival {
		if k.offered.Has(server) {
			own++
		}
	}
	switch {
	case k == nil && own >= 2*chain.MaxCandidates:
		c.Excess = c.Excess.With(server)
		c.Liars = c.Liars.With(server)
		return
	case k == nil:
		if !c.mayTake(candidateSize) {
			return
		}
		k = &c.court.Arena.candidates.take(1)[0]
		k.SignedHeader, k.rival, c.byIndex[s.Index] = s.SignedHeader, c.byIndex[s.Index], k
	case k.offered.Has(server):
		c.Liars = c.Liars.With(server)
		return
	case k.branch == nil && s.Signature != k.Signature && !slices.Contains(k.signatures, s.Signature):
		// A liar that answers first must not bury a true header under a false signature.
		k.signatures = append(k.signatures, s.Signature)
	}
	k.shares[server], k.offered = s.Data, k.offered.With(server)
}

func (c *Case) find(index uint32, fingerprint chain.Hash) *candidate {
	if int(index) >= len(c.byIndex) {
		return nil
	}
	k := c.byIndex[index]
	for k != nil && k.Fingerprint != fingerprint {
		k = k.rival
	}
	return k
}

// all yields the candidates by index.
func (c *Case) all(yield func(*candidate) bool) {
	for _, k := range c.byIndex {
		for ; k != nil; k = k.rival {
			if !yield(k) {
				return
			}
		}
	}
}

// Try proves what it can, using the shares of suspects last. Unless it is told
// to be thorough, it gives up at a batch that fails: more shares are needed then
// anyway, and with them the rest takes fewer attempts.
func (c *Case) Try(suspects disperse.Set, thorough bool) {
	if c.Starved {
		return
	}
	if c.fresh {
		c.fresh = false
		c.vouch()
	}
	if c.court.Sealed {
		c.countOffers()
		return
	}
	for _, br := range c.branches {
		if br.opener == nil && br.offered != br.tried {
			br.tried = br.offered
			if secret, ok := br.Checkpoint.Secret(&br.keyShares, br.offered); ok {
				br.Secret, br.unlocked = secret, true
				br.opener, _ = chain.NewOpener(br.Checkpoint, &secret) // Secret has checked the commitment
			}
		}
	}
	var due [groupBatches]*candidate
	group, size := due[:0], uint32(0)
	for k := range c.all {
		if k.decoded || k.branch == nil || k.branch.opener == nil || k.offered == k.tried || k.offered.Len() < disperse.Needed {
			continue
		}
		if !k.hasRoom && !c.mayTake(c.court.sizeOpened(&k.Header)) {
			return
		}
		k.hasRoom = true
		if len(group) == groupBatches || size >= groupBytes {
			if !c.decode(group, suspects, thorough) {
				return
			}
			group, size = due[:0], 0
		}
		group, size = append(group, k), size+k.Size
	}
	c.decode(group, suspects, thorough)
}

// decode recovers some batches together, and opens them. It reports whether to go on.
func (c *Case) decode(group []*candidate, suspects disperse.Set, thorough bool) bool {
	decoder, targets := &c.court.decoder, c.court.targets[:len(group)]
	for i, k := range group {
		targets[i] = disperse.Target{Root: k.Root, Size: int(k.Size), Shares: &k.shares}
	}
	if len(group) > 1 {
		decoder.Guess(targets, suspects|c.Wrong)
	}
	for i, k := range group {
		if targets[i].Found {
			c.accept(k, &targets[i])
		}
	}
	for i, k := range group {
		if k.tried = k.offered; k.decoded {
			continue
		}
		if decoder.Search(&targets[i], suspects|c.Wrong) {
			c.accept(k, &targets[i])
		} else if !thorough {
			return false
		}
	}
	return true
}

// accept opens a batch that the decoder has just found.
func (c *Case) accept(k *candidate, t *disperse.Target) {
	k.decoded, k.wrong, c.Wrong = true, t.Wrong, c.Wrong|t.Wrong
	c.court.open(k.branch.opener, &k.Batch, t)
}

// countOffers is all the trying that an audit can do.
func (c *Case) countOffers() {
	for _, br := range c.branches {
		br.unlocked = br.offered.Len() >= disperse.Needed
	}
	for k := range c.all {
		if k.branch != nil && k.branch.unlocked && k.offered.Len() >= disperse.Needed {
			k.decoded, k.Sound, k.Contents.End = true, true, k.End
		}
	}
}

// vouch finds the signed headers. It goes from the last to the first, because
// one good signature vouches for the whole chain before it.
func (c *Case) vouch() {
	for _, k := range slices.Backward(c.byIndex) {
		for ; k != nil; k = k.rival {
			if k.branch == nil && !c.signed(k) {
				continue
			}
			if before := c.find(k.Index-1, k.Prev); before != nil && k.Follows(&before.SignedHeader) && before.Within(k.branch.Checkpoint.FirstSeq) {
				before.branch = k.branch
			}
		}
	}
	for k := range c.all {
		k.base = k.Index
		if before := c.find(k.Index-1, k.Prev); before != nil && before.branch != nil {
			k.base = before.base
		} else if k.Index == 1 && k.Prev == k.Checkpoint {
			k.base = 0
		}
	}
}

// signed tries each of k's signatures that has not failed before.
func (c *Case) signed(k *candidate) bool {
	br := c.branch(k.Checkpoint)
	if br == nil {
		return false
	}
	for ; k.checked <= len(k.signatures); k.checked++ {
		if k.checked > 0 {
			k.Signature = k.signatures[k.checked-1]
		}
		if k.SignedUnder(br.Checkpoint, br.Hash) {
			k.branch = br
			return true
		}
	}
	return false
}
