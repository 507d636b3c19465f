package planted

// Each of these takes away one rule of agreement. Package model has the rules that no schedule reaches.
var inAgreement = []Bug{
	{"six-votes", "a server stores on its own vote and five echoes", []Edit{{
		`peersToEcho = disperse.Quorum - 1`,
		`peersToEcho = disperse.Quorum - 2`}}},
	{"word-of-three", "a server stores on the word of three peers", []Edit{{
		`peersToVouch = disperse.Liars + 1`,
		`peersToVouch = disperse.Liars`}}},
	{"vote-beside-a-vote", "a server votes for the rival of an open vote", []Edit{{
		`if b.isVote() && agree.Rivals(&b.vote, record) {`,
		`if false && agree.Rivals(&b.vote, record) {`}}},
	{"vote-beside-a-record", "a server votes for a checkpoint that reuses the numbers of a stored epoch", []Edit{{
		`if found := rivalIn(before, record); found != nil {`,
		`if found := rivalIn(before, record); false && found != nil {`}}},
	{"only-near-rivals", "records are rivals only in one epoch, or in two that are neighbours", []Edit{{
		`if a.Position.Compare(b.Position) < 0 { return a.NextSeq > b.FirstSeq }`,
		`if a.Position.Epoch > b.Position.Epoch+1 || b.Position.Epoch > a.Position.Epoch+1 { return false }
		if a.Position.Compare(b.Position) < 0 { return a.NextSeq > b.FirstSeq }`}}},
	{"votes-not-loaded", "a server forgets its votes when it starts", []Edit{{
		`if s.isSettledAtStart(b, epochs) {`,
		`if true || s.isSettledAtStart(b, epochs) {`}}},
	{"votes-not-written", "a server echoes votes that are not on its disk", []Edit{{
		`if len(s.encoded) > 0 {`,
		`if false {`}}},
	{"votes-not-copied", "a server with a new disk does not get its votes back", []Edit{{
		`if polls[i].MustCopy() {`,
		`if false && polls[i].MustCopy() {`}}},
	{"receipt-for-a-fingerprint", "a receipt in a marked epoch leaves the signature out, at hosts and servers alike", []Edit{{
		`func (s *SignedHeader) Name() Hash {`,
		`func (s *SignedHeader) Name() Hash { if true { return s.Fingerprint };`}, {
		`r.name = arrivals[i].Name`,
		`r.name = arrivals[i].Share.Fingerprint`}}},
	{"secured-alone", "a server signs for a record as soon as it has synced it", []Edit{{
		`if waiting == 0 || now-t.storedSince >= storedCountsFor {`,
		`if waiting == 0 {`}, {
		`secured := waiting & t.storedAt.sixPeers(t.places)`,
		`secured := waiting`}}},
	{"secured-by-six", "a server signs for a record that it and five peers have synced", []Edit{{
		`secured := waiting & t.storedAt.sixPeers(t.places)`,
		`withOneMore := t.storedAt
		for peer := range disperse.Servers { if !withOneMore.ofAll.Has(peer) { withOneMore.ofAll = withOneMore.ofAll.With(peer); break } }
		secured := waiting & withOneMore.sixPeers(t.places)`}}},
	{"nothing-is-ruled-out", "a rebuild waits for the rivals of a marked record that opens", []Edit{{
		`if len(l.signedEnds) == 0 && !slices.ContainsFunc(e.Branches, hasUnopened) {`,
		`if true || !slices.ContainsFunc(e.Branches, hasUnopened) {`}, {
		`if len(e.Branches) > 1 && agreed != nil && agreed.Receipts.Saved() {`,
		`if false {`}}},
}
