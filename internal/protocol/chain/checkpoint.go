package chain

import (
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// MaxCheckpoint bounds an encoded checkpoint.
const MaxCheckpoint = 3 << 10

// Why a checkpoint is not accepted.
var (
	ErrCheckpointSignature = errors.New("checkpoint is not signed by its epoch's key")
	ErrKeyShare            = errors.New("key share does not open, or does not match its commitment")
)

// A Checkpoint opens an epoch. It carries its enrollment, so the authority's
// public key is all that is needed to verify it.
type Checkpoint struct {
	Enrollment     trust.Enrollment
	ClusterVersion uint32 // says which unwrap keys were used
	Epoch          uint32
	Time           int64 // the host's claim
	FirstSeq       uint64
	PrevCheckpoint Hash      // zero in epoch 1
	PrevBatch      Hash      // the last fingerprint of the epoch before, or its checkpoint's hash if it had no batch
	HeaderKey      trust.Key // signs this epoch's fingerprints
	Commitment     Hash      // to the epoch secret
	KeyShares      [disperse.Servers]WrappedShare

	// Marked means that no honest server stores any of this epoch before it is agreed,
	// and that its batches' receipts are for their names (R37).
	Marked bool

	Path      seal.Path
	Signature trust.Signature
}

// A WrappedShare is a share of the epoch secret that only its server can open.
type WrappedShare struct {
	Encapsulation [32]byte
	Ciphertext    [48]byte
	Commitment    Hash
}

// Stream returns the stream that c belongs to.
func (c *Checkpoint) Stream() Stream { return Stream{c.Enrollment.Host, c.Enrollment.Life} }

// ReceiptVersion returns the version of the cluster file from which on the servers' keys count for c's epoch.
// A thief chooses the version that c names, but not the one without which its life gets no receipts (R21).
func (c *Checkpoint) ReceiptVersion() uint32 {
	return max(c.ClusterVersion, c.Enrollment.NeededVersion)
}

func (c *Checkpoint) appendBody(b []byte) []byte {
	b = codec.U32(codec.U32(c.Enrollment.Append(b), c.ClusterVersion), c.Epoch)
	b = codec.U64(codec.I64(b, c.Time), c.FirstSeq)
	b = append(append(b, c.PrevCheckpoint[:]...), c.PrevBatch[:]...)
	b = append(append(b, c.HeaderKey[:]...), c.Commitment[:]...)
	for i := range c.KeyShares {
		s := &c.KeyShares[i]
		b = append(append(append(b, s.Encapsulation[:]...), s.Ciphertext[:]...), s.Commitment[:]...)
	}
	return b
}

// markByte ends both the encoding of a marked checkpoint and what its hash covers. An unmarked one has
// nothing there. So a release that knows no agreement cannot parse a marked checkpoint, let alone store it.
const markByte = 1

func (c *Checkpoint) appendMark(b []byte) []byte {
	if c.Marked {
		return append(b, markByte)
	}
	return b
}

// Hash identifies c, and is its name (R9). It leaves out the signature and its path, so
// signing the same contents twice does not make a rival.
func (c *Checkpoint) Hash() Hash {
	b := append(make([]byte, 0, 2<<10), "shardwitness/2 checkpoint\x00"...)
	return sha256.Sum256(c.appendMark(c.appendBody(b)))
}

// Append appends c's encoding.
func (c *Checkpoint) Append(b []byte) []byte {
	b = c.appendBody(b)
	for i := range c.Path {
		b = append(append(b, c.Path[i].Key[:]...), c.Path[i].Signature[:]...)
	}
	return c.appendMark(append(b, c.Signature[:]...))
}

// ParseCheckpoint decodes a checkpoint, without verifying it.
func ParseCheckpoint(b []byte) (*Checkpoint, error) {
	c, r := new(Checkpoint), codec.NewReader(b)
	c.Enrollment.Read(r)
	c.ClusterVersion, c.Epoch, c.Time, c.FirstSeq = r.U32(), r.U32(), r.I64(), r.U64()
	r.Fill(c.PrevCheckpoint[:])
	r.Fill(c.PrevBatch[:])
	r.Fill(c.HeaderKey[:])
	r.Fill(c.Commitment[:])
	for i := range c.KeyShares {
		r.Fill(c.KeyShares[i].Encapsulation[:])
		r.Fill(c.KeyShares[i].Ciphertext[:])
		r.Fill(c.KeyShares[i].Commitment[:])
	}
	for i := range c.Path {
		r.Fill(c.Path[i].Key[:])
		r.Fill(c.Path[i].Signature[:])
	}
	r.Fill(c.Signature[:])
	c.Marked = r.Len() > 0
	if c.Marked && r.U8(markByte) != markByte {
		r.Fail()
	}
	seqInBounds := c.FirstSeq >= 1 && c.FirstSeq <= MaxSeq
	epochInBounds := c.Epoch >= 1 && c.Epoch <= seal.MaxEpoch
	if r.Done() != nil || !seqInBounds || !epochInBounds {
		return nil, fmt.Errorf("checkpoint: %w", codec.ErrMalformed)
	}
	return c, nil
}

// Sign signs c with tree's next key, which must be that of c's epoch, and
// erases the key.
func (c *Checkpoint) Sign(tree *seal.Tree) (err error) {
	if tree.Next() != c.Epoch {
		return fmt.Errorf("the next checkpoint key is that of epoch %d, not %d", tree.Next(), c.Epoch)
	}
	hash := c.Hash()
	c.Path, c.Signature, err = tree.Sign(hash[:])
	return err
}

// Verify checks the signatures from the authority down to c. Known may be a
// checkpoint that has passed before: the links that both share are skipped.
func (c *Checkpoint) Verify(cluster *trust.Cluster, known *Checkpoint) error {
	if known != nil && *known == *c {
		return nil
	}
	if c.Enrollment.IsRegistrars() && !c.Marked {
		return ErrCheckpointSignature // a registrar's life rests on the servers' agreement (R49)
	}
	var knownPath *seal.Path
	var knownEpoch uint32
	if known != nil && known.Enrollment == c.Enrollment {
		knownPath, knownEpoch = &known.Path, known.Epoch
	} else if err := c.Enrollment.Verify(cluster); err != nil {
		return err
	}
	hash := c.Hash()
	if !c.Path.Verify(c.Enrollment.Root, c.Epoch, hash[:], c.Signature[:], knownPath, knownEpoch) {
		return ErrCheckpointSignature
	}
	return nil
}

// Context binds a use of the epoch secret to c's cluster, stream and epoch.
func (c *Checkpoint) Context(use string) []byte {
	b := append(append(make([]byte, 0, 160), "shardwitness/2 "...), use...)
	b = append(append(b, 0), c.Enrollment.Cluster[:]...)
	return codec.U32(c.Stream().Append(b), c.Epoch)
}

func (c *Checkpoint) commitSecret(secret *disperse.Secret) Hash {
	return commit(c.Context("secret"), secret)
}

func (c *Checkpoint) commitShare(server int, share *disperse.Secret) Hash {
	return commit(append(c.Context("key share"), byte(server)), share)
}

// commit hashes a context and a secret. It does not join the two, which would put the secret on the heap.
func commit(context []byte, secret *disperse.Secret) (sum Hash) {
	h := sha256.New()
	h.Write(context)
	h.Write(secret[:])
	h.Sum(sum[:0])
	return sum
}

// IsKeyShare reports whether share is the one that c committed to for server.
func (c *Checkpoint) IsKeyShare(server int, share *disperse.Secret) bool {
	return c.commitShare(server, share) == c.KeyShares[server].Commitment
}

// Secret finds the epoch secret from the key shares of the given servers. It
// tries every four, since a thief's shares need not lie on one polynomial.
func (c *Checkpoint) Secret(shares *[disperse.Servers]disperse.Secret, from disperse.Set) (disperse.Secret, bool) {
	var good disperse.Set
	for i := range from.All() {
		if c.IsKeyShare(i, &shares[i]) {
			good = good.With(i)
		}
	}
	for four := range good.Fours(0) {
		if secret, ok := disperse.Combine(shares, four); ok && c.commitSecret(&secret) == c.Commitment {
			return secret, true
		}
	}
	return disperse.Secret{}, false
}

const ticketExport = "shardwitness/2 ticket"

// Wrap encrypts a key share to its server's unwrap key.
func (c *Checkpoint) Wrap(server int, share *disperse.Secret, to trust.Key) (seal.TicketSecret, error) {
	w, ticket, err := seal.Wrap((*[32]byte)(&to), append(c.Context("wrap"), byte(server)), (*[32]byte)(share), ticketExport)
	c.KeyShares[server] = WrappedShare{w.Encapsulation, w.Ciphertext, c.commitShare(server, share)}
	return ticket, err
}

// Unwrap opens server's key share and checks it against its commitment.
func (c *Checkpoint) Unwrap(server int, key *ecdh.PrivateKey) (disperse.Secret, seal.TicketSecret, error) {
	private, err := hpke.NewDHKEMPrivateKey(key)
	if err != nil {
		return disperse.Secret{}, seal.TicketSecret{}, err
	}
	w := &c.KeyShares[server]
	recipient, err := hpke.NewRecipient(w.Encapsulation[:], private, hpke.HKDFSHA256(), hpke.AES256GCM(), append(c.Context("wrap"), byte(server)))
	if err != nil {
		return disperse.Secret{}, seal.TicketSecret{}, ErrKeyShare
	}
	share, err := recipient.Open(nil, w.Ciphertext[:])
	if err != nil || !c.IsKeyShare(server, (*disperse.Secret)(share)) {
		return disperse.Secret{}, seal.TicketSecret{}, ErrKeyShare
	}
	defer clear(share)
	ticket, err := recipient.Export(ticketExport, len(seal.TicketSecret{}))
	if err != nil {
		return disperse.Secret{}, seal.TicketSecret{}, err
	}
	return disperse.Secret(share), seal.TicketSecret(ticket), nil
}
