// Package record is the file in which a load process says what it offered, what
// was refused, and which receipts and saves it got, in the order in which these
// happened. The entries themselves follow from the workload.
//
// A record is a list of events, each a length, a kind and a body. A process
// that is killed may leave half of its last event, which a reader ignores.
package record

import (
	"encoding/binary"
	"encoding/hex"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// Suffix ends the name of a record.
const Suffix = ".record"

const (
	magic    = "swlab record 1\n"
	maxEvent = 64 << 20
)

// The kinds of event.
const (
	kindBegin    = 'B'
	kindOffering = 'O'
	kindRefused  = 'R'
	kindAck      = 'A'
	kindSaved    = 'S'
	kindUsage    = 'U'
	kindEnd      = 'E'
)

// Begin comes before the first entry is offered.
type Begin struct {
	Workload  *workload.Workload `json:"workload"`
	Start     time.Time          `json:"start"`   // time zero of the schedules
	From      time.Duration      `json:"from_ns"` // earlier arrivals are left out
	Opened    time.Time          `json:"opened"`  // the process sealed nothing before this
	Hosts     []int              `json:"hosts"`
	FirstSeqs []uint64           `json:"first_seqs"` // the number that each host's first entry will get
	Emitters  int                `json:"emitters"`   // the hosts of one share its connections and spool
}

// Offering comes before any arrival earlier than Until is offered.
type Offering struct {
	Until time.Duration `json:"until_ns"`
}

// Refused says that an arrival was turned away. It comes before the host's next is offered.
type Refused struct {
	Host int    `json:"host"`
	N    uint64 `json:"n"`
}

// A Hash is what a receipt is for, or a node of a commit's tree.
type Hash [32]byte

// An Ack is a server's signed commit, as it came, with the hashes that it is said to cover.
type Ack struct {
	Server         uint8  `json:"server"`
	Time           int64  `json:"time_us"`
	ClusterVersion uint32 `json:"cluster_version"`
	Size           uint32 `json:"size"`
	Load           uint8  `json:"load"`
	Keys           Hash   `json:"keys"`
	Signature      []byte `json:"signature"`
	First          uint32 `json:"first_leaf"`
	Leaves         []Hash `json:"leaves"`
	Proof          []Hash `json:"proof"`
}

// Saved says that the emitter reported a batch as saved.
type Saved struct {
	Host        int    `json:"host"`
	First       uint64 `json:"first"`
	Count       uint64 `json:"count"`
	ReceiptHash Hash   `json:"receipt_hash"`
	Time        int64  `json:"time_us"`
}

// Usage is what the process has cost since its first arrival.
type Usage struct {
	CPU     time.Duration `json:"cpu_ns"`
	PeakRSS int64         `json:"peak_rss"`
	Lag     time.Duration `json:"lag_ns"` // the latest that an arrival was offered
	Recovery
}

// Recovery says until when, from the first arrival on, some emitter was seen in a bad way. It is
// looked at only in a workload that has a time by which the hosts must have recovered.
type Recovery struct {
	BehindUntil    time.Duration `json:"behind_until_ns,omitzero"`
	OffRelaysUntil time.Duration `json:"off_relays_until_ns,omitzero"`
	MostOffRelays  int           `json:"most_off_relays,omitzero"` // at one time
	MostDirect     int           `json:"most_direct,omitzero"`     // of those
}

// Add takes in that of other emitters. Their worst moments need not have been the same.
func (r *Recovery) Add(other Recovery) {
	r.BehindUntil = max(r.BehindUntil, other.BehindUntil)
	r.OffRelaysUntil = max(r.OffRelaysUntil, other.OffRelaysUntil)
	r.MostOffRelays += other.MostOffRelays
	r.MostDirect += other.MostDirect
}

// End says that the process ended of its own accord, having offered all that Offering announced.
type End struct {
	Stopped bool      `json:"stopped"` // everything was saved, and every stream stopped cleanly
	Time    time.Time `json:"time"`    // it sealed nothing after this
}

// A cache lets a hash that comes ten times be written once. Writer and reader
// fill theirs alike.
type cache [1 << 15]Hash

func (c *cache) slot(h *Hash) uint16 { return binary.BigEndian.Uint16(h[:]) % uint16(len(c)) }

// fresh stands before a hash that is not in the cache, in place of its slot.
const fresh = 0xff

func (c *cache) append(b []byte, h *Hash) []byte {
	slot := c.slot(h)
	if c[slot] == *h {
		return binary.BigEndian.AppendUint16(b, slot)
	}
	c[slot] = *h
	return append(append(b, fresh), h[:]...)
}

// MarshalText gives h in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }
