package ledger

import (
	"iter"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

// This file knows which votes the file of votes has to keep, without taking any stream's lock.

// filedVotes are those votes, in no order, and some that it need not keep any more.
type filedVotes struct {
	mu      sync.Mutex
	ballots []Ballot
	next    int // for PruneFiled
}

// addLoaded is for a vote that the file has had since before the start.
func (f *filedVotes) addLoaded(b Ballot) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.add(b)
}

func (f *filedVotes) addVotesOf(proposals []Proposal) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for some := range slices.Chunk(proposals, warmedAtOnce) {
		for i := range some {
			some[i].Ballot.warm()
		}
		for i := range some {
			if some[i].bringsVote {
				f.add(some[i].Ballot)
			}
		}
	}
}

func (f *filedVotes) add(b Ballot) {
	isInUse, wasFiled := b.set(isFiled)
	if isInUse && !wasFiled {
		f.ballots = append(f.ballots, b)
	}
}

// PruneFiled looks at so many of the filed votes, in turn, and forgets those that are settled on the disk.
// It returns how many are left.
func (l *Ledger) PruneFiled(looks int) (left int) {
	f := &l.filed
	f.mu.Lock()
	defer f.mu.Unlock()
	for range min(looks, len(f.ballots)) {
		if f.next >= len(f.ballots) {
			f.next = 0
		}
		last := len(f.ballots) - 1
		f.ballots[min(f.next+warmedAtOnce, last)].warm()
		isSettled := f.ballots[f.next].has(isOnDisk)
		if isSettled {
			f.ballots[f.next] = f.ballots[last] // which is the newest, and is looked at in the next round
			f.ballots[last] = Ballot{}
			f.ballots = f.ballots[:last]
		}
		f.next++
	}
	return len(f.ballots)
}

// Filed returns the votes that the file has to keep.
func (l *Ledger) Filed() (filed []Ballot) {
	l.filed.mu.Lock()
	defer l.filed.mu.Unlock()
	for _, b := range l.filed.ballots {
		if !b.has(isOnDisk) {
			filed = append(filed, b)
		}
	}
	return filed
}

// AppendAllFiled appends those votes as the file keeps them.
func (l *Ledger) AppendAllFiled(to []byte) []byte {
	l.filed.mu.Lock()
	defer l.filed.mu.Unlock()
	all := l.filed.ballots
	for i, b := range all {
		prefetch.Value(all[min(i+warmedAtOnce, len(all)-1)].memory)
		if b.has(isOnDisk) {
			continue
		}
		if kept := b.keep(); kept != nil {
			to = kept.appendFiled(to)
		}
	}
	return to
}

// OpenVotes returns the votes that the file has, as they are at the call. Each stays among them until the store's files show what has settled it.
// So whoever reads this list, and then the store's, misses nothing (R16).
func (l *Ledger) OpenVotes() iter.Seq[agree.Vote] {
	var listed []*ballot
	l.filed.mu.Lock()
	for _, b := range l.filed.ballots {
		isListed := !b.has(isOnDisk) && (b.has(isSynced) || b.has(isLoaded))
		if !isListed {
			continue
		}
		if kept := b.keep(); kept != nil {
			listed = append(listed, kept)
		}
	}
	l.filed.mu.Unlock()

	return func(yield func(agree.Vote) bool) {
		for _, b := range listed {
			if !yield(b.vote) {
				return
			}
		}
	}
}

// appendFiled appends the vote as the file keeps it.
func (b *ballot) appendFiled(to []byte) []byte {
	to = codec.Bool(to, b.origin == copied)
	to = codec.Bool(to, b.has(isKnownAsMarked))
	return b.vote.Append(to)
}

func readFiled(r *codec.Reader) *ballot {
	b := new(ballot)
	b.set(isLoaded)
	if isCopied := r.Bool(); isCopied {
		b.origin = copied
	}
	if isMarked := r.Bool(); isMarked {
		b.set(isKnownAsMarked)
	}
	b.vote.Read(r)
	b.wasChecked = b.origin == cast
	return b
}
