package trust

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// The times of a retirement (R50).
const (
	// NoticeSlack is how far a notice's date may be from the clock of a server that takes it.
	NoticeSlack = 2 * time.Minute
	// NoticePeriod is how long a life must have stayed silent after a notice before the authority confirms it.
	NoticePeriod = 24 * time.Hour
)

// LeastRetirementSize is the length of the shortest encoding.
const LeastRetirementSize = 2 + 4 + 32 + 4 + 32 + 8 + 8 + 64

// A Retirement says that by some date a life had ended, in a given epoch (R50).
//
// A registrar's is a notice, which stops nothing. The authority's is an order, which closes the
// life's number to all writers. A later epoch refutes what either says of the end. Nobody can
// predict a checkpoint's hash, so a running host cannot be retired in advance.
//
// An order of epoch 0 only stops the life. It names no enrollment and no checkpoint.
type Retirement struct {
	Host       string
	Life       uint32
	Enrollment Digest
	Epoch      uint32   // the life's last
	Checkpoint [32]byte // the hash of that epoch's checkpoint
	Date       time.Time
	Registrar  RegistrarID // zero in an order

	Signature Signature
}

// IsOrder reports whether r claims to be the authority's.
func (r *Retirement) IsOrder() bool { return r.Registrar == 0 }

// IsStop reports whether r claims to be an order that only stops its life. That is a revocation.
func (r *Retirement) IsStop() bool { return r.IsOrder() && r.Epoch == 0 }

// LifeName returns r's host and the number of its life.
func (r *Retirement) LifeName() LifeName { return LifeName{Host: r.Host, Life: r.Life} }

// Compare sorts by life, and puts a life's order before its notice.
func (r *Retirement) Compare(other *Retirement) int {
	return cmp.Or(r.LifeName().Compare(other.LifeName()), cmp.Compare(r.Registrar&registrarBit, other.Registrar&registrarBit))
}

// Outranks reports whether r takes the place of another of its kind and life, which may be nil.
// The higher epoch stands, and then the earlier date. So all servers come to keep the same order.
func (r *Retirement) Outranks(other *Retirement) bool {
	if other == nil {
		return true
	}
	if r.Epoch != other.Epoch {
		return r.Epoch > other.Epoch
	}
	return r.Date.Before(other.Date)
}

func (r *Retirement) appendBody(b []byte) []byte {
	b = codec.Bytes(b, r.Host)
	b = codec.U32(b, r.Life)
	b = append(b, r.Enrollment[:]...)
	b = codec.U32(b, r.Epoch)
	b = append(b, r.Checkpoint[:]...)
	b = appendTime(b, r.Date)
	return codec.U64(b, uint64(r.Registrar))
}

func (r *Retirement) signed(cluster ClusterID) []byte {
	label := "shardwitness/2 retirement notice\x00"
	if r.IsOrder() {
		label = "shardwitness/2 retirement order\x00"
	}
	return r.appendBody(append([]byte(label), cluster[:]...))
}

// Sign signs r with the key of the registrar that it names, or else the authority's.
func (r *Retirement) Sign(c *Cluster, key ed25519.PrivateKey) error {
	if r.Date.IsZero() {
		return errors.New("a retirement needs a date")
	}
	r.Signature = Sign(key, r.signed(c.ID()))
	return errors.Join(CheckName(r.Host), checkLife(r.Life), CheckTime(r.Date))
}

// Verify is Issuer for a caller that needs no name.
func (r *Retirement) Verify(c *Cluster) error {
	_, err := r.Issuer(c)
	return err
}

// Issuer returns the registrar that has signed r, or nil if the authority has.
// A notice is void once its registrar is revoked, but outlasts that registrar's end.
func (r *Retirement) Issuer(c *Cluster) (*Registrar, error) {
	registrar, err := c.signerOf(r.Registrar, r.Host, r.signed(c.ID()), r.Signature)
	if registrar != nil && registrar.IsRevoked(c) {
		return nil, fmt.Errorf("the retirement of %s is void, since its registrar is %w", r.LifeName(), ErrRevoked)
	}
	if err != nil {
		return nil, fmt.Errorf("the retirement of %s is %w", r.LifeName(), err)
	}
	return registrar, nil
}

// Append appends r's encoding.
func (r *Retirement) Append(b []byte) []byte { return append(r.appendBody(b), r.Signature[:]...) }

// Read decodes r. It does not check the signature.
func (r *Retirement) Read(from *codec.Reader) {
	r.Host = ReadName(from)
	r.Life = from.U32()
	from.Fill(r.Enrollment[:])
	r.Epoch = from.U32()
	from.Fill(r.Checkpoint[:])
	r.Date = readTime(from)
	r.Registrar = RegistrarID(from.U64())
	from.Fill(r.Signature[:])
	namesASigner := r.IsOrder() || r.Registrar >= registrarBit
	if checkLife(r.Life) != nil || r.Date.IsZero() || !namesASigner {
		from.Fail()
	}
}

// AppendOptionalRetirement appends the encoding of a retirement that may be nil.
func AppendOptionalRetirement(b []byte, r *Retirement) []byte {
	b = codec.Bool(b, r != nil)
	if r == nil {
		return b
	}
	return r.Append(b)
}

// ReadOptionalRetirement is the inverse of AppendOptionalRetirement.
func ReadOptionalRetirement(from *codec.Reader) *Retirement {
	if !from.Bool() {
		return nil
	}
	r := new(Retirement)
	r.Read(from)
	return r
}

// AppendRetirements appends the encoding of a list.
func AppendRetirements(b []byte, list []Retirement) []byte {
	b = codec.Uvarint(b, len(list))
	for i := range list {
		b = list[i].Append(b)
	}
	return b
}

// ReadRetirements is the inverse of AppendRetirements, for a list of at most limit.
func ReadRetirements(from *codec.Reader, limit int) []Retirement {
	list := make([]Retirement, from.Count(limit, LeastRetirementSize))
	for i := range list {
		list[i].Read(from)
	}
	return list
}
