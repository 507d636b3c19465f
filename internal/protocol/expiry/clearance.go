package expiry

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file is how the authority speaks for the peers that a server cannot hear (R33).
//
// Any word of the authority can be followed by a hold that only those peers have. So its word counts only if it was
// given after the server had obeyed the order. A hold that is later still has come too late, as it would with all ten up.

const (
	waitsMagic     = "shardwitness/2 waits\n"
	clearanceMagic = "shardwitness/2 clearance\n"
)

// A Wait names the cuts and the purges that one server has obeyed, if it has yet to erase for some.
// Otherwise that name is zero. Nobody can know a name before the server has obeyed all that it stands for.
type Wait struct{ Cuts, Purges trust.Digest }

// Append appends w's encoding.
func (w *Wait) Append(b []byte) []byte { return append(append(b, w.Cuts[:]...), w.Purges[:]...) }

// Read decodes w.
func (w *Wait) Read(r *codec.Reader) {
	r.Fill(w.Cuts[:])
	r.Fill(w.Purges[:])
}

// Waits has one for each server.
type Waits [disperse.Servers]Wait

// Servers returns those that wait.
func (w *Waits) Servers() (waiting disperse.Set) {
	for server, wait := range w {
		if wait != (Wait{}) {
			waiting = waiting.With(server)
		}
	}
	return waiting
}

func (w *Waits) append(b []byte) []byte {
	for server := range w {
		b = w[server].Append(b)
	}
	return b
}

func (w *Waits) read(r *codec.Reader) {
	for server := range w {
		w[server].Read(r)
	}
}

// Marshal returns a part of the file of answers. It is empty if no server waits.
func (w *Waits) Marshal() []byte {
	if w.Servers() == 0 {
		return nil
	}
	return w.append([]byte(waitsMagic))
}

// SplitWaits takes that part off the front of a file.
func SplitWaits(file []byte) (waits Waits, rest []byte, err error) {
	body, hasWaits := bytes.CutPrefix(file, []byte(waitsMagic))
	if !hasWaits {
		return Waits{}, file, nil
	}
	r := codec.NewReader(body)
	waits.read(r)
	if r.Err() != nil {
		return Waits{}, nil, errDamagedAnswers
	}
	return waits, r.Rest(), nil
}

// A Clearance says which legal holds the authority had when it was shown some waits. It had no others.
type Clearance struct {
	Waits       Waits
	ClusterFile trust.Digest
	SealedHolds [][16]byte // the IDs of those that are not released
	Signature   trust.Signature
}

// NamesOnly reports whether a server with some cluster files and sealed holds has all that c names.
func (c *Clearance) NamesOnly(files trust.Known, holds SealedHolds) bool {
	isMissing := func(id [16]byte) bool { return holds.Lacks(&SealedHold{ID: id}) }
	return files.Includes(c.ClusterFile) && !slices.ContainsFunc(c.SealedHolds, isMissing)
}

func (c *Clearance) appendBody(b []byte) []byte {
	b = c.Waits.append(b)
	b = append(b, c.ClusterFile[:]...)
	b = codec.Uvarint(b, len(c.SealedHolds))
	for _, id := range c.SealedHolds {
		b = append(b, id[:]...)
	}
	return b
}

func (c *Clearance) signed(cluster trust.ClusterID) []byte {
	return c.appendBody(append([]byte("shardwitness/2 clearance\x00"), cluster[:]...))
}

// Sign signs c under a cluster file.
func (c *Clearance) Sign(cluster *trust.Cluster, authority ed25519.PrivateKey) {
	c.ClusterFile = cluster.Digest()
	c.Signature = trust.Sign(authority, c.signed(cluster.ID()))
}

// Verify checks that the cluster's authority has signed c.
func (c *Clearance) Verify(cluster *trust.Cluster) error {
	if !cluster.Authority.Signed(c.signed(cluster.ID()), c.Signature) {
		return fmt.Errorf("the clearance is %w", trust.ErrForeign)
	}
	return nil
}

// Append appends c's encoding.
func (c *Clearance) Append(b []byte) []byte { return append(c.appendBody(b), c.Signature[:]...) }

// Read decodes c. It does not check the signature.
func (c *Clearance) Read(r *codec.Reader) {
	*c = Clearance{}
	c.Waits.read(r)
	r.Fill(c.ClusterFile[:])
	for range r.Count(MaxSealedHolds, len(SealedHold{}.ID)) {
		var id [16]byte
		r.Fill(id[:])
		c.SealedHolds = append(c.SealedHolds, id)
	}
	r.Fill(c.Signature[:])
}

// Marshal returns a part of the file of cuts. It is empty for nil.
func (c *Clearance) Marshal() []byte {
	if c == nil {
		return nil
	}
	return c.Append([]byte(clearanceMagic))
}

// SplitClearance takes that part off the front of a file, or returns nil. It does not check the signature.
func SplitClearance(file []byte) (c *Clearance, rest []byte, err error) {
	body, hasClearance := bytes.CutPrefix(file, []byte(clearanceMagic))
	if !hasClearance {
		return nil, file, nil
	}
	c = new(Clearance)
	r := codec.NewReader(body)
	c.Read(r)
	if r.Err() != nil {
		return nil, nil, errors.New("the file of cuts is damaged: copy it again")
	}
	return c, r.Rest(), nil
}
