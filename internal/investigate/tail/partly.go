package tail

import (
	"encoding/json"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A receiver may take only the first lines of a delivery, which need not end at a mark. This file
// lets the cursor say which those were, so that the next run leaves them out, and a clean end repeats none.

// A partialError ends a delivery of which the receiver has taken some whole lines.
type partialError struct {
	error
	bytes int
}

func (e *partialError) Unwrap() error { return e.error }

// A line is what a chunk knows of one of its own.
type line struct {
	stream  chain.Stream
	end     int              // in the chunk's bytes
	seq     uint64           // of an entry
	finding *rebuild.Finding // or else
}

// takenEarly is what has been delivered of a life beyond its mark.
type takenEarly struct {
	Through  uint64   `json:"through,omitzero"`   // the number of the last entry
	Findings []string `json:"findings,omitempty"` // see nameOf
	Reach    uint64   `json:"reach"`              // the highest number that any of it bears
}

func (t *takenEarly) add(l line) {
	if l.finding != nil {
		t.Findings = append(slices.Clip(t.Findings), nameOf(l.finding))
		t.Reach = max(t.Reach, l.finding.First)
	}
	t.Through = max(t.Through, l.seq)
	t.Reach = max(t.Reach, l.seq)
}

// isBehind reports whether a mark with the given next number has passed all of t.
func (t *takenEarly) isBehind(next uint64) bool { return next > t.Reach }

func (t *takenEarly) hasFinding(f *rebuild.Finding) bool {
	return len(t.Findings) > 0 && slices.Contains(t.Findings, nameOf(f))
}

// nameOf tells findings apart by all that they say.
func nameOf(f *rebuild.Finding) string {
	encoded, _ := json.Marshal(f) // verdict.TimeOf keeps all times within what JSON can hold
	return string(encoded)
}
