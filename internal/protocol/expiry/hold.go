package expiry

import (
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
// So it is obeyed once four servers show it, or a higher one. One of those is honest, and has
// deleted that far already. The first honest server to do so therefore did not have the hold.
// If all honest servers have the hold before they meet the cut, none ever obeys it, and no
// rebuild does either.
type Showings [disperse.Servers]uint32

// Note records that a server has shown a cut.
func (s *Showings) Note(server int, cut *trust.Cut) { s[server] = max(s[server], cut.Epoch) }

// Confirm reports whether four servers have shown a cut that is at least as high as this one.
func (s *Showings) Confirm(cut *trust.Cut) bool { return cut.Epoch <= quorum.BelievedValue(*s) }
