package voting

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/server/beat"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
)

// This file is the order of R9: sync, and only then echo. An echo before the sync
// would let a crash forget a vote that the peers have counted.

// A syncer is the state of syncVotes.
type syncer struct {
	timer      *time.Timer
	pace       beat.Pace
	proposals  []ledger.Proposal
	filed      int // how many votes the file has to keep, at most
	writes     uint64
	encoded    []byte
	allEncoded []byte
	sorter     sorter
}

// syncVotes syncs one group of votes after another, until ctx ends or the disk fails.
func (v *Voter) syncVotes(ctx context.Context) error {
	defer v.file.close()
	s := &syncer{timer: time.NewTimer(0), pace: beat.NewPace()}
	checks := time.NewTicker(checkFileEvery)
	defer checks.Stop()
	for {
		isWhole := false
		select {
		case <-ctx.Done():
			return nil
		case <-v.ledger.ReadingPaused():
			isWhole = true
		case <-checks.C:
			if err := v.checkFile(s); err != nil {
				return err
			}
			if err := v.giveRoomBackIfIdle(s); err != nil {
				return err
			}
		case <-v.ledger.Proposed():
		case <-s.timer.C:
		}

		pending, areUrgent := v.ledger.PendingProposals()
		if pending.Records == 0 {
			continue
		}
		pending.IsWhole = isWhole
		now := v.config.Uptime()
		length := beat.Long
		if areUrgent && !beat.IsTooDear(s.pace.Usual(now, beat.Short), v.config.BusyShare()) {
			length = beat.Short
		}
		if wait := s.pace.Wait(now, pending, length); wait > 0 {
			s.timer.Reset(wait)
			continue
		}
		s.timer.Stop()
		s.pace.NoteTaken(now, pending.Records)
		if err := v.syncGroup(ctx, s); err != nil {
			return err
		}
	}
}

func (v *Voter) syncGroup(ctx context.Context, s *syncer) error {
	s.proposals, s.encoded = v.ledger.TakeProposals(s.proposals, s.encoded)
	s.filed += len(s.proposals)
	if len(s.encoded) > 0 {
		if err := v.writeWhenThereIsRoom(ctx, s); err != nil {
			return err
		}
	}
	v.ledger.NoteSynced(s.proposals)
	v.echoAndCount(s.proposals, &s.sorter)
	v.askAboutOverdue(s.proposals)
	signal(v.asking)
	s.filed = v.ledger.PruneFiled(prunedForVote*len(s.proposals) + prunedAtLeast)
	return nil
}

// writeWhenThereIsRoom outlasts a full disk. It cannot give up, since the ledger has cast these votes.
func (v *Voter) writeWhenThereIsRoom(ctx context.Context, s *syncer) error {
	for {
		err := v.write(s, v.file.needsRewriting(s.filed))
		if !errors.Is(err, errNotWritten) {
			return err
		}
		if !sleep(ctx, retryWriteAfter, nil) {
			return ctx.Err()
		}
	}
}

// write appends the encoded votes, or else writes all that the file has to keep.
func (v *Voter) write(s *syncer, isRewrite bool) (err error) {
	s.writes++
	v.writing.Store(s.writes)
	defer v.writing.Store(0)
	if isRewrite {
		s.allEncoded = v.ledger.AppendAllFiled(s.allEncoded[:0])
		err = v.file.rewrite(s.allEncoded)
	} else {
		err = v.file.append(s.encoded)
	}
	failedBefore := v.hasFailed.Swap(err != nil)
	if err == nil {
		return nil
	}
	if errors.Is(err, errNotWritten) {
		if !failedBefore {
			v.config.Logger.Warn("cannot write the file of votes, and will keep trying", "error", err)
		}
		return err
	}
	// After a failed sync nothing is known about the disk, so there is no second try.
	return fmt.Errorf("the disk failed, so nothing more can be voted for: %w", err)
}

// checkFile sets room aside once the server waits for agreement, and writes the votes again if someone has
// deleted or changed their file. Memory has them all. If the server stops first, it copies them from its peers (R16).
func (v *Voter) checkFile(s *syncer) error {
	if !v.config.NeedsFile() || v.file.isIntact() {
		return nil
	}
	if err := v.write(s, true); !errors.Is(err, errNotWritten) {
		return err
	}
	return nil
}

func (v *Voter) askAboutOverdue(proposals []ledger.Proposal) {
	var overdue []ledger.Ballot
	for i := range proposals {
		if proposals[i].IsOverdue {
			overdue = append(overdue, proposals[i].Ballot)
		}
	}
	if len(overdue) == 0 {
		return
	}
	now := v.lockInquirer()
	defer v.inquiring.Unlock()
	for _, b := range overdue {
		v.inquirer.Add(b, now)
	}
}

// giveRoomBackIfIdle shrinks both files, each while the other has the votes.
func (v *Voter) giveRoomBackIfIdle(s *syncer) error {
	if v.config.Uptime()-s.pace.LastTaken() < idleAfter {
		return nil
	}
	s.filed = v.ledger.PruneFiled(min(s.filed, prunedWhenIdle))
	if s.filed*maxFiledVote > roomSetAside/2 {
		return nil
	}
	s.encoded, s.allEncoded = nil, nil
	v.file.shrinkOther()
	if !v.file.isWorthLeaving() {
		return nil
	}
	err := v.write(s, true)
	if err == nil {
		v.file.shrinkOther()
	}
	if errors.Is(err, errNotWritten) {
		return nil
	}
	return err
}
