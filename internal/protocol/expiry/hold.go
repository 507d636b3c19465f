package expiry

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Showings has, for one life, the epoch of the highest cut that each server has shown.
//
// A contested cut (see [trust.Cut.IsContestedBy]) does not prove itself: a restored authority
// may have signed it without knowing of a hold. But it may as well be last week's, which all
// servers obeyed before the hold was placed. Only the servers can tell which.
//
// So it counts once four servers show it, or a higher one. One of those is honest, and has
// deleted that far already. If all honest servers have the hold before they meet the cut, it never
// counts. Even where it does, servers keep what is on hold, and a rebuild reads that.
type Showings [disperse.Servers]uint32

// Note records that a server has shown a cut with some epoch.
func (s *Showings) Note(server int, epoch uint32) { s[server] = max(s[server], epoch) }

// Confirm reports whether four servers have shown an epoch that is at least as high as this one.
func (s *Showings) Confirm(epoch uint32) bool { return epoch <= quorum.BelievedValue(*s) }

// MayTakeWhatIsHeld reports whether a file contests a cut by a hold whose period can reach below it.
// All that lies below a cut is older than its date.
func MayTakeWhatIsHeld(cut *trust.Cut, file *trust.Cluster) bool {
	reachesBelow := func(h trust.Hold) bool { return h.Covers(cut.Host) && !h.Since.After(cut.Date) }
	return cut.IsContestedBy(file) && slices.ContainsFunc(file.Holds, reachesBelow)
}
