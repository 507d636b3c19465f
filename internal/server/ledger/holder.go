package ledger

import (
	"fmt"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// checkHolder refuses an enrollment if the stream has records of another (R9).
//
// An authority that is restored from a backup can give a life's number out twice. The
// first checkpoints of the two are rivals, and saves are reported in order, so only one
// of them ever saves anything. But the other's later epochs may meet no rival. Without
// this check they would get receipts, and take positions that the first is yet to reach.
//
// A server that holds both cannot tell which is saved, and refuses both. Four such
// refusals stop a host, which then shows this text.
func (s *StreamState) checkHolder(e *trust.Enrollment) error {
	held, err := s.ledger.store.Enrollments(s.id)
	if err != nil {
		return err
	}
	own := e.Digest()
	for _, digest := range held {
		if digest != own {
			return errNumberTaken(s.id)
		}
	}
	return nil
}

// isLostToAnotherEnrollment reports whether a vote is for a checkpoint, and the disk has a marked one of another
// enrollment. That is a rival however far apart they are, and no outline shows it. It may be wrong only by saying no.
func (s *StreamState) isLostToAnotherEnrollment(v *agree.Vote) bool {
	if !v.IsForCheckpoint() {
		return false
	}
	files := s.ledger.store
	held, err := files.Enrollments(s.id)
	if err != nil || len(held) == 0 || slices.Contains(held, v.Enrollment()) {
		return false
	}
	last, err := files.Checkpoints([]store.EpochName{{Stream: s.id, Epoch: files.Last(s.id)}})
	return err == nil && last[0] != nil && last[0].Marked && last[0].Enrollment.Digest() != v.Enrollment()
}

func errNumberTaken(id chain.Stream) error {
	return &wire.Error{Code: wire.CodeDenied, Text: fmt.Sprintf(sayNumberTaken, id.Life, id.Host)}
}

const sayNumberTaken = "life %d of %s was given to other keys too, so the authority must have been restored from a backup: " +
	"run 'shardwitness recall' there, make new keys in a new folder, and enroll them with --new-life"
