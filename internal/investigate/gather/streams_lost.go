package gather

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A server whose operator has accepted the loss of a stream's end says so in its list (R43). If four do, the union
// says so too, and their lists count. The list of any other does not, so liars can only leave themselves out.

// hearLostEnds returns census.ErrStarting unless the union accounts for all that a server has lost of the ends in its list.
func (u *streamUnion) hearLostEnds(ctx context.Context, server int, listed []listedEnd, limit time.Duration) error {
	var lost []listedEnd
	isAnyUnshowable := false
	for _, end := range listed {
		// A name is known whatever its end. A census has only what is signed, and so no place for a life that is all lost.
		if end.isLost && (!u.namesOnly || end.isEmpty) {
			lost = append(lost, end)
			isAnyUnshowable = isAnyUnshowable || end.isEmpty && !u.namesOnly
		}
	}
	u.addList(&u.lostEnds, server, lost)
	if isAnyUnshowable || len(u.leaveOutBelieved(ctx, &u.lostEnds, lost, limit, u.noteLostEnd)) > 0 {
		return census.ErrStarting
	}
	return nil
}

func (u *streamUnion) noteLostEnd(stream chain.Stream) {
	if u.namesOnly {
		u.addName(stream)
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.unsure[stream] = true
}

// markLostEnds comes once all servers have been heard.
func (u *streamUnion) markLostEnds() {
	for stream := range u.unsure {
		if last, isListed := u.ends[stream]; isListed && last.Enrollment != nil {
			last.EndIsUnsure, last.IsStop, last.EndsRun = true, false, false
			last.Retirement = nil // it names an end that may not be the true one
			u.ends[stream] = last
		}
	}
}

func withoutEmpty(listed []listedEnd) []listedEnd {
	return slices.DeleteFunc(listed, func(end listedEnd) bool { return end.isEmpty })
}
