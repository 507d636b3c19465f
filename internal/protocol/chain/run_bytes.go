package chain

import (
	"fmt"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file cuts and joins runs as they are encoded. It computes no fingerprint, so it proves nothing.
// It is for a store, whose indexes already say which run follows which.

// A runLayout is an encoded run, divided into its parts.
type runLayout struct {
	start   []byte // the checkpoint, the fingerprint before, the first index and the first sequence number
	batches int
	first   Header // only its packed fields, which are all that depends on the run before
	items   []byte // from the first root on
	maxTime int64  // of the last batch
	data    []byte
}

// layOutRun divides a run. The result aliases it.
func layOutRun(run []byte) (l runLayout, err error) {
	const rootAndSignature = len(Hash{}) + len(trust.Signature{})
	r := codec.NewReader(run)
	r.Take(2 * len(Hash{}))
	r.Uvarint(MaxEpochBatches)
	r.Uvarint(MaxSeq)
	l.start = run[:len(run)-r.Len()]

	l.batches = r.Count(MaxEpochBatches, minRunHeader)
	l.first.ReadPacked(r, 0)
	itemsAt := len(run) - r.Len()
	r.Take(rootAndSignature)
	last := l.first
	ciphertext := int(last.Size)
	for range l.batches - 1 {
		last.ReadPacked(r, last.MaxTime)
		r.Take(rootAndSignature)
		ciphertext += int(last.Size)
	}
	l.items = run[itemsAt : len(run)-r.Len()]
	l.maxTime = last.MaxTime
	l.data = r.Rest()

	hasAllDataOrNone := len(l.data) == ciphertext/disperse.Needed || len(l.data) == 0
	if r.Err() != nil || l.batches == 0 || !hasAllDataOrNone {
		return runLayout{}, fmt.Errorf("run of shares: %w", codec.ErrMalformed)
	}
	return l, nil
}

// RunWithoutData returns the front of a run, which is the run of its headers alone.
func RunWithoutData(run []byte) ([]byte, error) {
	l, err := layOutRun(run)
	if err != nil {
		return nil, err
	}
	return run[:len(run)-len(l.data)], nil
}

// A RunJoiner makes one run of several, each of which must follow the one before. The zero value is empty.
type RunJoiner struct {
	start, items, data []byte
	batches            int
	maxTime            int64
}

// Add copies a run to the end.
func (j *RunJoiner) Add(run []byte) error {
	l, err := layOutRun(run)
	if err != nil {
		return err
	}
	if j.batches == 0 {
		j.start = append(j.start, l.start...)
	}
	j.items = l.first.AppendPacked(j.items, j.maxTime)
	j.items = append(j.items, l.items...)
	j.data = append(j.data, l.data...)
	j.batches += l.batches
	j.maxTime = l.maxTime
	return nil
}

// Take empties j, and returns the joined run in three parts. They are valid until the next Add.
func (j *RunJoiner) Take() (parts [3][]byte) {
	head := codec.Uvarint(j.start, j.batches)
	parts = [...][]byte{head, j.items, j.data}
	*j = RunJoiner{start: head[:0], items: j.items[:0], data: j.data[:0]}
	return parts
}
