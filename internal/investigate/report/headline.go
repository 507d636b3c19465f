package report

import (
	"slices"

	"github.com/shardwitness/shardwitness/rebuild"
)

// A reservationWords is what a page says of one kind of reservation.
type reservationWords struct {
	kind     rebuild.Kind
	headline string // takes the place of "The record is intact."; empty leaves that
	inFleet  string // follows a number of hosts
}

// reservationWording has the weightiest first.
var reservationWording = []reservationWords{
	{rebuild.Purged, "What was asked for is intact, but the authority has purged what came later.", "purged by the authority"},
	{rebuild.OpenEnd, "", "a hole that may yet be filled"},
	{rebuild.Stopped, "What was sealed is intact, but there are times with no recording.", "not recording at times"},
	{rebuild.Source, "What was sealed is intact, but not all input may have reached it.", "trouble with an input"},
	{rebuild.Refused, "What was sealed is intact, but entries were turned away.", "entries refused"},
	{rebuild.Clock, "What was sealed is intact, but its times may not all be right.", "a clock in doubt"},
	{rebuild.Expired, "", "entries expired"},
}

const reservedMeaning = "Nothing was changed, added or, short of expiry, removed after it was sealed. " +
	"That does not make it all that happened: what was never sealed leaves no trace but the findings below."

// holeWords take the place of those for an open verdict, which call the record sound (R35).
var holeWords = verdictWords{
	Headline: "The record has a hole, which may yet be filled.",
	Meaning: "Every entry that was returned is proven. Something is missing between them, at the positions listed below, and nothing shows that it had been saved. " +
		"A host that is running, or starts again, will yet send it: rebuild again later. If the host is gone, or an intruder has destroyed it there, it is lost.",
}

// addReservations lists under the headline why the proven entries may not be all
// that happened (R25). A reader who sees only a green "intact" stops reading, so
// such a page also gets another headline and another colour.
func (p *page) addReservations(reports []*rebuild.Report) {
	if p.Verdict == rebuild.Open && slices.ContainsFunc(reports, (*rebuild.Report).AwaitsItsHost) {
		p.Reserved = true
		p.Words = holeWords
	}
	for _, words := range reservationWording {
		var hosts uint64
		for _, r := range reports {
			if hasReservation(r, words.kind) {
				hosts++
			}
		}
		if hosts == 0 {
			continue
		}
		if p.Fleet {
			p.Reservations = append(p.Reservations, counted(hosts, "host", "hosts")+": "+words.inFleet+".")
		}
		if p.Verdict == rebuild.Intact && !p.Reserved && words.headline != "" {
			p.Reserved = true
			p.Words = verdictWords{Headline: words.headline, Meaning: reservedMeaning}
		}
	}
	if !p.Fleet {
		for _, reservation := range reports[0].Reservations() {
			p.Reservations = append(p.Reservations, capitalized(reservation.Text)+".")
		}
	}
}

func hasReservation(r *rebuild.Report, kind rebuild.Kind) bool {
	return slices.ContainsFunc(r.Reservations(), func(one rebuild.Reservation) bool { return one.Kind == kind })
}
