// Package retiring has the rule by which the authority confirms that a life has ended (R50),
// and what the servers sign for that. It does no I/O and reads no clock.
package retiring

import (
	"crypto/ed25519"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// MaxEnds bounds one question, and one answer.
const MaxEnds = 256

const (
	leastEndSize    = 2 + 4 + 32 + 4 + 32 + 1 + 1
	leastAnswerSize = 1 + 32 + 32 + 8 + 1 + 64
)

// An End is one server's word that it holds no epoch of a life after some epoch.
type End struct {
	Stream chain.Stream
	Last
	// IsRefused says that the server takes nothing more of the life: it is revoked, or an order has stopped it.
	IsRefused bool
	Notice    *trust.Retirement // that the server holds, or nil
}

// Last names a life's last checkpoint. It is zero if there is none.
type Last struct {
	Enrollment trust.Digest
	Epoch      uint32
	Checkpoint chain.Hash
}

func (e *End) append(b []byte) []byte {
	b = e.Stream.Append(b)
	b = append(b, e.Enrollment[:]...)
	b = codec.U32(b, e.Epoch)
	b = append(b, e.Checkpoint[:]...)
	b = codec.Bool(b, e.IsRefused)
	return trust.AppendOptionalRetirement(b, e.Notice)
}

func (e *End) read(r *codec.Reader) {
	e.Stream.Read(r)
	r.Fill(e.Enrollment[:])
	e.Epoch = r.U32()
	r.Fill(e.Checkpoint[:])
	e.IsRefused = r.Bool()
	e.Notice = trust.ReadOptionalRetirement(r)
}

// An Answer is a ready server's signature over the ends of some lives.
type Answer struct {
	Server      uint8
	ClusterFile trust.Digest
	Moment      expiry.MomentID
	Clock       time.Time // the server's, before it looked
	Ends        []End
	Signature   trust.Signature
}

func (a *Answer) appendBody(b []byte) []byte {
	b = append(b, a.Server)
	b = append(b, a.ClusterFile[:]...)
	b = append(b, a.Moment[:]...)
	b = expiry.AppendDate(b, a.Clock)
	b = codec.Uvarint(b, len(a.Ends))
	for i := range a.Ends {
		b = a.Ends[i].append(b)
	}
	return b
}

func (a *Answer) signed(cluster trust.ClusterID) []byte {
	return a.appendBody(append([]byte("shardwitness/2 ends\x00"), cluster[:]...))
}

// Sign signs a.
func (a *Answer) Sign(cluster trust.ClusterID, key ed25519.PrivateKey) {
	a.Signature = trust.Sign(key, a.signed(cluster))
}

// Check says why a does not count under a cluster file and for a moment, if it does not.
// It takes only the server's current key, since an earlier one may have been stolen.
func (a *Answer) Check(cluster *trust.Cluster, moment expiry.MomentID) error {
	switch {
	case a.ClusterFile != cluster.Digest():
		return expiry.ErrOtherFile
	case a.Moment != moment:
		return expiry.ErrOtherMoment
	case !cluster.Servers[a.Server].Current().Sign.Signed(a.signed(cluster.ID()), a.Signature):
		return expiry.ErrNotSigned
	}
	return nil
}

// Append appends a's encoding.
func (a *Answer) Append(b []byte) []byte { return append(a.appendBody(b), a.Signature[:]...) }

// Read decodes a. It does not check the signature.
func (a *Answer) Read(r *codec.Reader) {
	a.Server = r.U8(disperse.Servers - 1)
	r.Fill(a.ClusterFile[:])
	r.Fill(a.Moment[:])
	a.Clock = expiry.ReadDate(r)
	a.Ends = make([]End, r.Count(MaxEnds, leastEndSize))
	for i := range a.Ends {
		a.Ends[i].read(r)
	}
	r.Fill(a.Signature[:])
}
