package index

import (
	"crypto/rand"
	"encoding/json"
	"regexp"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

// A Ticket is an entry of the indexer's own stream. It vouches for one file, which has some hosts' cells of one hour.
type Ticket struct {
	Version int       `json:"index"`
	Hour    time.Time `json:"hour"` // its first moment
	File    string    `json:"file"`
	Lock
}

// IsOutdated reports whether the file may lack words that a search finds today.
func (t Ticket) IsOutdated() bool { return t.Version != Version }

const hourInNames = "20060102T15"

var fileName = regexp.MustCompile(`^([0-9]{8}T[0-9]{2})-[A-Z2-7]{26}\.index$`)

// NewTicket chooses a name that no other file has, so that indexers can share a folder.
func NewTicket(hour time.Time, lock Lock) Ticket {
	hour = hour.UTC()
	return Ticket{Version: Version, Hour: hour, File: hour.Format(hourInNames) + "-" + rand.Text()[:26] + ".index", Lock: lock}
}

// HourOfFile goes by a file's name.
func HourOfFile(name string) (hour time.Time, isOfAnIndex bool) {
	parts := fileName.FindStringSubmatch(name)
	if parts == nil {
		return hour, false
	}
	hour, err := time.Parse(hourInNames, parts[1])
	return hour, err == nil
}

// A Book picks the tickets that count out of a rebuild of the indexer's stream.
//
// Whoever takes the indexer can seal any ticket. But hours only rise, so he cannot speak of one before the last that
// was indexed. And an hour must have ended when the servers saw the ticket's epoch, so he cannot speak of the time after he is revoked.
type Book struct {
	// Latest is the hour of the last ticket, of any version.
	Latest time.Time

	tickets []placedTicket
}

type placedTicket struct {
	Ticket
	life uint32
	seq  uint64
}

// Take takes the stream's next entry, which may be anything.
func (b *Book) Take(e rebuild.Entry) error {
	var t Ticket
	if json.Unmarshal(e.Data, &t) != nil {
		return nil
	}
	hour, isNamed := HourOfFile(t.File)
	if !isNamed || !hour.Equal(t.Hour) || hour.Before(b.Latest) {
		return nil
	}
	e.FindWitnessed()
	if e.Witnessed.Before(hour.Add(time.Hour)) {
		return nil
	}
	b.Latest = hour
	if firstVersion <= t.Version && t.Version <= Version {
		b.tickets = append(b.tickets, placedTicket{t, e.Life, e.Seq})
	}
	return nil
}

// Tickets takes the rebuild's report, and returns the tickets in the order of their hours.
// It leaves out those after a hole, since the hole may hide a ticket of a later hour.
func (b *Book) Tickets(report *rebuild.Report) (tickets []Ticket) {
	holes := slices.DeleteFunc(slices.Clone(report.Findings), func(f rebuild.Finding) bool {
		return f.Kind.Verdict().Worse(rebuild.Open) == rebuild.Open && !f.MayBeOnItsWay()
	})
	for _, t := range b.tickets {
		isBefore := func(hole rebuild.Finding) bool {
			return hole.Life < t.life || hole.Life == t.life && hole.First <= t.seq
		}
		if slices.ContainsFunc(holes, isBefore) {
			break
		}
		tickets = append(tickets, t.Ticket)
	}
	return tickets
}
