package rebuild

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/rebuild/internal/gather"
)

// A Census lists the lives of the hosts that a grant covers.
type Census struct {
	// Complete means that seven servers showed all that they claim, so that three
	// liars cannot have hidden anything that was saved (R18).
	Complete bool
	Heads    []Head // by host, then life
}

// A Head is the last thing that a host is known to have signed in one life.
type Head struct {
	Host    string    `json:"host"`
	Life    uint32    `json:"life"`
	Epoch   uint32    `json:"epoch"`
	LastSeq uint64    `json:"last_seq"`    // zero before the first entry
	Sealed  time.Time `json:"last_sealed"` // the host's claim
	Stopped bool      `json:"stopped"`     // its header says that the emitter stopped cleanly
	Revoked bool      `json:"revoked"`
}

// Patterns returns the patterns of the hosts that the grant covers.
func (v *Investigator) Patterns() []string {
	return slices.Clone(v.grant.Hosts)
}

// Hosts takes a census. Nothing is in it but what a host has signed, so no number
// of servers can invent a host or make it look alive. It asks for no key shares.
func (v *Investigator) Hosts(ctx context.Context) (*Census, error) {
	if err := v.grant.InForce(v.client.Cluster(), time.Now()); err != nil {
		return nil, err
	}
	heads, heard, err := gather.Heads(ctx, v.client, v.patience(), v.grant.Covers)
	if err != nil {
		return nil, err
	}
	census, revoked := &Census{Complete: heard >= disperse.Quorum}, v.client.Cluster().Revoked
	for _, h := range heads {
		census.Heads = append(census.Heads, Head{h.Host, h.Life, h.Epoch, h.NextSeq - 1, timeOf(h.Time), h.End == chain.Stop, slices.Contains(revoked, h.Link)})
	}
	return census, nil
}
