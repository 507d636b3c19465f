package exhibit

import (
	"errors"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
)

// This file shows by when an epoch's exhibited batches existed (R42).
//
// Each header has the hash of the one before it, and the next checkpoint has that of the last. So the
// batches existed when an honest server signed a receipt for that checkpoint, whoever made the headers.

// ErrSequel means that a sequel does not lead from each exhibited batch of its epoch to its checkpoint.
var ErrSequel = errors.New("the checkpoint that is to date it does not descend from it")

// A Sequel is what follows an epoch's first exhibited batch, up to the next checkpoint. It opens no entry.
type Sequel struct {
	Headers    []chain.Header
	Checkpoint *chain.Checkpoint
	Receipts   []chain.Receipt // that save the checkpoint
}

// LeadsOnFrom reports whether s's checkpoint descends from each of an epoch's batches.
func (s *Sequel) LeadsOnFrom(batches []*Batch) bool {
	last := batches[0].Fingerprint
	unmet := batches[1:]
	for i := range s.Headers {
		if s.Headers[i].Prev != last {
			return false
		}
		last = s.Headers[i].Sum()
		if len(unmet) > 0 && unmet[0].Fingerprint == last {
			unmet = unmet[1:]
		}
	}
	return len(unmet) == 0 && s.Checkpoint.PrevBatch == last
}

// check takes the epoch that s belongs to, whose checkpoint has passed.
func (s *Sequel) check(epoch *Epoch, cluster *trust.Cluster) error {
	if !s.LeadsOnFrom(epoch.Batches) {
		return ErrSequel
	}
	if err := s.Checkpoint.Verify(cluster, epoch.Checkpoint); err != nil {
		return err
	}
	if _, isSaved := chain.Saved(cluster, s.Checkpoint.ReceiptVersion(), s.Checkpoint.Hash(), s.Receipts); !isSaved {
		return ErrReceipts
	}
	return nil
}

// existedBy goes by the receipts under the keys that are still their servers'.
func (s *Sequel) existedBy(newest *trust.Cluster) time.Time {
	hash := s.Checkpoint.Hash()
	var servers disperse.Set
	var times []int64
	for _, receipt := range s.Receipts {
		if !servers.Has(int(receipt.Server)) && receipt.Covers(newest, newest.Version, hash) {
			servers = servers.With(int(receipt.Server))
			times = append(times, receipt.Time)
		}
	}
	return whenFourHadSigned(times)
}

// existedBy goes by the words of the servers that have not been re-keyed.
func (batch *Batch) existedBy(rekeyed disperse.Set) time.Time {
	var times []int64
	for i := range batch.Words {
		if word := &batch.Words[i]; !rekeyed.Has(int(word.Server)) {
			times = append(times, word.Time)
		}
	}
	return whenFourHadSigned(times)
}

// whenFourHadSigned takes the times of different servers, and returns zero if they are fewer than four.
//
// One of the four is honest, as long as only present keys count. With retired ones, a thief could make a late line look old.
func whenFourHadSigned(times []int64) time.Time {
	if len(times) < disperse.Needed {
		return time.Time{}
	}
	slices.Sort(times)
	return verdict.TimeOf(times[disperse.Needed-1])
}

// earlierOf passes over a time that is zero.
func earlierOf(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

func (x *Exhibit) hasSequel() bool {
	return slices.ContainsFunc(x.Epochs, func(epoch *Epoch) bool { return epoch.Sequel != nil })
}

// appendSequels says of each epoch whether it has one.
func (x *Exhibit) appendSequels(b []byte) []byte {
	for _, epoch := range x.Epochs {
		s := epoch.Sequel
		b = codec.Bool(b, s != nil)
		if s == nil {
			continue
		}
		b = codec.Uvarint(b, len(s.Headers))
		for i := range s.Headers {
			b = s.Headers[i].Append(b)
		}
		b = codec.Bytes(b, s.Checkpoint.Append(nil))
		b = chain.AppendReceipts(b, s.Receipts)
	}
	return b
}

func (x *Exhibit) readSequels(r *codec.Reader) {
	for _, epoch := range x.Epochs {
		if r.Bool() {
			epoch.Sequel = readSequel(r)
		}
	}
	if !x.hasSequel() {
		r.Fail() // it has another encoding
	}
}

func readSequel(r *codec.Reader) *Sequel {
	s := &Sequel{Headers: make([]chain.Header, r.Count(chain.MaxEpochBatches, chain.HeaderSize))}
	for i := range s.Headers {
		s.Headers[i].ReadRootless(r)
		r.Fill(s.Headers[i].Root[:])
	}
	var err error
	if s.Checkpoint, err = chain.ParseCheckpoint(r.Bytes(chain.MaxCheckpoint)); err != nil {
		r.Fail()
	}
	s.Receipts = chain.ReadReceipts(r)
	return s
}
