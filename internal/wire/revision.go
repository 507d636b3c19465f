package wire

import (
	"crypto/tls"
	"math"
)

// A Revision says which messages a program understands. Each has all that the one before it has.
//
// It is the serial number of the certificate, which the first revision sets to 1 and never reads.
// So each end knows the other's before the first frame, and nobody in between can change it.
type Revision uint8

// The revisions. The changelog says which release brought each.
const (
	Revision1 Revision = iota + 1
	Revision2

	ourRevision = Revision2
)

// Revision returns what the other end understands. Without TLS, that end is this very program.
func (c *Conn) Revision() Revision { return c.revision }

// SetRevision is for a connection that stands in for another.
func (c *Conn) SetRevision(r Revision) { c.revision = r }

// revisionOf is for a handshake that has proven a key.
func revisionOf(s tls.ConnectionState) Revision {
	serial := s.PeerCertificates[0].SerialNumber
	if !serial.IsUint64() || serial.Uint64() > math.MaxUint8 {
		return Revision1
	}
	return max(Revision1, Revision(serial.Uint64()))
}
