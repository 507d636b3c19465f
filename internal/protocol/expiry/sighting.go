package expiry

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// SightingDate is the date of a question that is about no date: it asks how far each life has come
// by now. Neither age nor a hold stops the [Walk] for it. No clock reaches it, so CheckDate refuses
// it for ever, and its answers can never pass for consent to a cut.
var SightingDate = time.Unix(1<<37-1, 0).UTC()

// A Sighting is how far each life had come when the authority last looked (R33).
//
// # The invariant
//
// The authority cuts no life beyond a sighting that is older, by its own clock, than the cut's date.
//
// A sighting of a life is a cut that seven servers have consented to, apart from its age. So all
// that is ever saved below it existed when the authority was shown their answers: see [Walk].
// That takes no clock but the authority's. The servers still consent by their own dates as well, so
// to delete early takes a wrong clock on the authority, and wrong dates on four honest servers too.
type Sighting struct {
	Taken time.Time   // by the authority's clock, or Undated
	Cuts  []trust.Cut // unsigned, and each dated by the servers' clocks
}

// Undated is the time of the first sighting of a cluster that began without any. Nothing but the
// servers' dates can say how old its entries are, so that one counts as older than every date.
var Undated = time.Unix(1, 0).UTC()

// NewSighting counts the answers for SightingDate, as NewPlan does for a cut.
func NewSighting(cluster *trust.Cluster, answers *Answers, taken time.Time) *Sighting {
	return &Sighting{Taken: taken, Cuts: countAnswers(cluster, SightingDate, answers).Cuts}
}

// Sightings yields all that the authority has kept, in any order. It may be gone through more than once.
type Sightings = iter.Seq2[*Sighting, error]

// LimitTo lowers each of the plan's cuts to the highest sighting of its life that is old enough.
// It moves the lives that have none to Unsighted.
func (p *Plan) LimitTo(sightings Sightings) error {
	dates, err := p.datesOfLives(sightings)
	if err != nil {
		return err
	}
	highest := map[trust.Digest]trust.Cut{}
	highestDated := map[trust.Digest]uint32{}
	for sighting, err := range sightings {
		if err != nil {
			return err
		}
		for _, seen := range sighting.Cuts {
			date, isPlanned := dates[seen.Enrollment]
			isOldEnough := isPlanned && !sighting.Taken.After(date)
			if isOldEnough && seen.Epoch > highest[seen.Enrollment].Epoch {
				highest[seen.Enrollment] = seen
			}
			if isOldEnough && !sighting.Taken.Equal(Undated) {
				highestDated[seen.Enrollment] = max(highestDated[seen.Enrollment], seen.Epoch)
			}
		}
	}

	var limited []trust.Cut
	for _, cut := range p.Cuts {
		seen, isSighted := highest[cut.Enrollment]
		switch {
		case !isSighted:
			p.Unsighted = append(p.Unsighted, chain.StreamOf(&cut))
		case seen.Epoch < cut.Epoch:
			seen.Date, seen.ClusterFile = cut.Date, cut.ClusterFile
			limited = append(limited, seen)
		default:
			limited = append(limited, cut)
		}
	}
	for i := range limited {
		if cut := &limited[i]; cut.Epoch <= highestDated[cut.Enrollment] {
			p.dateByHold(cut, dates[cut.Enrollment])
		}
	}
	p.Cuts = limited
	return nil
}

// datesOfLives returns, for the enrollment of each planned cut, the time by which its sighting must have been taken.
//
// That is the plan's date, or else the start of a hold on the life: servers whose clocks were behind
// take its first days for earlier ones.
func (p *Plan) datesOfLives(sightings Sightings) (map[trust.Digest]time.Time, error) {
	h, err := p.historyOf(sightings)
	if err != nil {
		return nil, err
	}
	dates := map[trust.Digest]time.Time{}
	for _, cut := range p.Cuts {
		date := p.Date
		for _, hold := range p.Cluster.Holds {
			binds := hold.Until.IsZero() || h.mayHaveBegunBy(cut.Enrollment, hold.Until)
			if hold.Covers(cut.Host) && binds && hold.Since.Before(date) {
				date = hold.Since
			}
		}
		dates[cut.Enrollment] = date
	}
	return dates, nil
}

// A history says when the dated sightings were taken, and which was the first to have each enrollment.
type history struct {
	times     []time.Time // the earliest first
	firstSeen map[trust.Digest]time.Time
}

// mayHaveBegunBy reports whether a life is in the first sighting after a time, or in an earlier one.
// It is false for a time before all sightings, of which only the servers' dates can tell.
func (h *history) mayHaveBegunBy(life trust.Digest, t time.Time) bool {
	next := slices.IndexFunc(h.times, t.Before)
	switch {
	case len(h.times) == 0 || next == 0:
		return false
	case next < 0:
		return true
	}
	seen, wasSeen := h.firstSeen[life]
	return wasSeen && !seen.After(h.times[next])
}

// historyOf reads nothing unless there is a hold.
func (p *Plan) historyOf(sightings Sightings) (*history, error) {
	h := &history{firstSeen: map[trust.Digest]time.Time{}}
	if len(p.Cluster.Holds) == 0 {
		return h, nil
	}
	for sighting, err := range sightings {
		if err != nil {
			return nil, err
		}
		if sighting.Taken.Equal(Undated) {
			continue
		}
		h.times = append(h.times, sighting.Taken)
		for _, seen := range sighting.Cuts {
			earlier, wasSeen := h.firstSeen[seen.Enrollment]
			if !wasSeen || sighting.Taken.Before(earlier) {
				h.firstSeen[seen.Enrollment] = sighting.Taken
			}
		}
	}
	slices.SortFunc(h.times, time.Time.Compare)
	return h, nil
}

const sightingMagic = "shardwitness/2 sighting\n"

// Marshal returns the file in which the authority keeps s. It ends in a checksum, since its cuts may come to be signed.
func (s *Sighting) Marshal() []byte {
	b := appendCuts(AppendDate([]byte(sightingMagic), s.Taken), s.Cuts)
	sum := sha256.Sum256(b)
	return append(b, sum[:]...)
}

var errDamagedSighting = errors.New("the sighting is damaged")

// ParseSighting is the inverse of Marshal.
func ParseSighting(file []byte) (*Sighting, error) {
	end := len(file) - sha256.Size
	if end < 0 || sha256.Sum256(file[:end]) != [sha256.Size]byte(file[end:]) {
		return nil, errDamagedSighting
	}
	body, isSighting := bytes.CutPrefix(file[:end], []byte(sightingMagic))
	r := codec.NewReader(body)
	s := &Sighting{Taken: ReadDate(r), Cuts: readCuts(r)}
	if !isSighting || r.Done() != nil {
		return nil, errDamagedSighting
	}
	return s, nil
}
