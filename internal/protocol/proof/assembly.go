package proof

import (
	"bytes"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file takes in what servers offer. prove.go checks it, answers.go says whom to ask
// for more, and close.go sums it up.

// An Assembly is an epoch that is being put together. Servers' answers can be added
// between tries, and nothing is checked twice.
type Assembly struct {
	prover   *Prover
	epoch    uint32
	indexes  chain.Range // of the batches that it is about
	branches []*openBranch
	byIndex  []*candidate // each is the first of a list of rivals
	hasNews  bool         // headers or checkpoints came since the last try

	checkpoints, headers [disperse.Servers]int // how many each server has offered
	checkpointForgers    disperse.Set          // offered a bad checkpoint
	outsideGrant         disperse.Set          // withheld a key share, because of the end of the grant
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
	// OutOfRoom means that the prover had no room for something. The assembly must not
	// be closed, or our own lack of memory would be reported as a loss.
	OutOfRoom bool
}

// An openBranch is a Branch that still takes key shares.
type openBranch struct {
	Branch
	encoded        []byte
	keyShares      [disperse.Servers]disperse.Secret
	offered, tried disperse.Set // key shares
	badShares      uint64
	opener         *chain.Opener
	unlocked       bool // its batches can be proven
}

// A candidate is a header as servers offered it, signed or not.
type candidate struct {
	Batch
	nextRival *candidate
	branch    *openBranch // set once the header is known to be signed

	otherSignatures  []trust.Signature // that servers offered for the same header
	failedSignatures int
	chainStart       uint32 // the lowest index that signed headers chain it to

	shares         [disperse.Servers][]byte
	offered, tried disperse.Set
	wrong          disperse.Set
	decoded        bool
	hasRoom        bool // to be opened
}

func (c *candidate) isSigned() bool { return c.branch != nil }

// NewAssembly begins to put one epoch together.
func (p *Prover) NewAssembly(epoch uint32) *Assembly {
	return &Assembly{prover: p, epoch: epoch, indexes: chain.Everything}
}

// Restrict makes a the assembly of one slice of its epoch. Other batches are passed over.
func (a *Assembly) Restrict(indexes chain.Range) { a.indexes = indexes }

// Headers returns how many headers a server has offered.
func (a *Assembly) Headers(server int) int { return a.headers[server] }

// AddCheckpoint takes what a server offers as the epoch's checkpoint, and its key share.
func (a *Assembly) AddCheckpoint(server int, encoded []byte, keyShare *disperse.Secret) {
	a.checkpoints[server]++
	if a.checkpoints[server] > MaxOffersAtPosition {
		a.Excess = a.Excess.With(server)
		return
	}
	br := a.findOrAddBranch(encoded)
	if br == nil {
		a.checkpointForgers = a.checkpointForgers.With(server)
		a.AddJunk(server)
		return
	}
	if a.prover.HeadersOnly {
		br.offered = br.offered.With(server)
	}
	if keyShare == nil || br.offered.Has(server) {
		return
	}
	br.keyShares[server] = *keyShare
	br.offered = br.offered.With(server)
	if !br.Checkpoint.IsKeyShare(server, keyShare) {
		br.badShares++
		a.Wrong = a.Wrong.With(server)
	}
}

// AddOutsideGrant notes that a server holds a key share of the epoch, and withholds it
// because it received the epoch after the end of the grant (R28).
func (a *Assembly) AddOutsideGrant(server int) { a.outsideGrant = a.outsideGrant.With(server) }

// findOrAddBranch returns nil unless encoded is a signed checkpoint of this epoch.
func (a *Assembly) findOrAddBranch(encoded []byte) *openBranch {
	for _, br := range a.branches {
		if bytes.Equal(br.encoded, encoded) {
			return br
		}
	}
	checkpoint, err := chain.ParseCheckpoint(encoded)
	if err != nil || checkpoint.Epoch != a.epoch {
		return nil
	}
	hash := checkpoint.Hash()
	if br := a.findBranch(hash); br != nil {
		return br // another signature over the same contents
	}
	if !a.prover.verify(checkpoint) {
		return nil
	}
	br := &openBranch{Branch: Branch{Checkpoint: checkpoint, Hash: hash}, encoded: encoded}
	a.branches = append(a.branches, br)
	a.hasNews = true
	return br
}

func (a *Assembly) findBranch(hash chain.Hash) *openBranch {
	for _, br := range a.branches {
		if br.Hash == hash {
			return br
		}
	}
	return nil
}

// AddJunk notes that a server offered something that has no place at all.
func (a *Assembly) AddJunk(server int) {
	a.Wrong = a.Wrong.With(server)
	a.Liars = a.Liars.With(server)
	a.unplaced++
}

// AddRun takes a run of a server's shares, which must last until the assembly is closed.
func (a *Assembly) AddRun(server int, run []byte) {
	bench := takeWorkbench()
	defer bench.leave()
	shares, err := chain.ParseRunWith(bench.shares, run, a.fingerprint)
	bench.shares = shares
	if err != nil {
		a.AddJunk(server)
		return
	}
	lacksData := shares[0].Data == nil
	if lacksData != a.prover.HeadersOnly {
		a.AddJunk(server) // it is not what was asked for
		return
	}
	if a.findBranch(shares[0].Checkpoint) == nil {
		a.Liars = a.Liars.With(server) // an honest server sends its checkpoints first
	}

	firstIndex := shares[0].Index
	shares = slices.DeleteFunc(shares, func(s chain.Share) bool { return !a.indexes.Has(s.Index) })
	if len(shares) == 0 || a.OutOfRoom {
		return
	}
	a.headers[server] += len(shares)
	if a.headers[server] > maxHeaders {
		a.Excess = a.Excess.With(server)
		return
	}
	a.Reached[server] = firstIndex

	lastIndex := shares[len(shares)-1].Index
	newIndexes := int(lastIndex) + 1 - len(a.byIndex)
	if newIndexes > 0 {
		if !a.takeRoom(newIndexes * pointerSize) {
			return
		}
		a.byIndex = append(a.byIndex, make([]*candidate, newIndexes)...)
	}
	for i := range shares {
		a.addShare(server, &shares[i])
	}
	a.hasNews = true
}

func (a *Assembly) takeRoom(bytes int) bool {
	if a.OutOfRoom {
		return false
	}
	a.OutOfRoom = !a.prover.takeRoom(bytes)
	return !a.OutOfRoom
}

// fingerprint hashes a header unless another server has offered the very same.
func (a *Assembly) fingerprint(h *chain.Header) chain.Hash {
	if int(h.Index) < len(a.byIndex) {
		for c := a.byIndex[h.Index]; c != nil; c = c.nextRival {
			if c.Header == *h {
				return c.Fingerprint
			}
		}
	}
	return h.Sum()
}

// addShare adds a share to the candidate with its header, which may be a new one.
func (a *Assembly) addShare(server int, share *chain.Share) {
	rivalsOffered := 0 // by this server, at this index
	c := a.byIndex[share.Index]
	for c != nil && c.Fingerprint != share.Fingerprint {
		if c.offered.Has(server) {
			rivalsOffered++
		}
		c = c.nextRival
	}

	switch {
	case c == nil && rivalsOffered >= MaxOffersAtPosition:
		a.Excess = a.Excess.With(server)
		a.Liars = a.Liars.With(server)
		return
	case c == nil:
		if !a.takeRoom(candidateSize) {
			return
		}
		c = &a.prover.Arena.candidates.take(1)[0]
		c.SignedHeader = share.SignedHeader
		c.nextRival = a.byIndex[share.Index]
		a.byIndex[share.Index] = c
	case c.offered.Has(server):
		a.Liars = a.Liars.With(server)
		return
	case !c.isSigned() && !c.hasSignature(share.Signature):
		// A liar that answers first must not bury a true header under a false signature.
		c.otherSignatures = append(c.otherSignatures, share.Signature)
	}
	c.shares[server] = share.Data
	c.offered = c.offered.With(server)
}

func (c *candidate) hasSignature(signature trust.Signature) bool {
	return signature == c.Signature || slices.Contains(c.otherSignatures, signature)
}

// find returns the candidate with a fingerprint at an index, or nil.
func (a *Assembly) find(index uint32, fingerprint chain.Hash) *candidate {
	if int(index) >= len(a.byIndex) {
		return nil
	}
	c := a.byIndex[index]
	for c != nil && c.Fingerprint != fingerprint {
		c = c.nextRival
	}
	return c
}

// candidates yields them all, by index.
func (a *Assembly) candidates(yield func(*candidate) bool) {
	for _, first := range a.byIndex {
		for c := first; c != nil; c = c.nextRival {
			if !yield(c) {
				return
			}
		}
	}
}
