package verdict

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file says when a host did not exist (R51).
//
// A retirement never decides what is read, nor which entries are valid, nor what is damage. It only
// takes away open ends, and only those of a life that the servers show to have got no further. So
// whoever forges one hides no saved entry. And it never stands in for a life that was
// recording, so it alone makes no window intact.

// retirementSlack lies between a retirement's date and the windows that it closes for a life without a sealed end. A
// server takes a notice that is a little older than its clock, and a host that is running begins a later epoch in the rest.
const retirementSlack = int64(trust.NoticeSlack/time.Microsecond) + recording.LongestEpoch

// A Retirement says that a life has ended for good.
type Retirement struct {
	Date  time.Time `json:"date"`
	Epoch uint32    `json:"epoch"` // its last
	// Registrar has given the notice. It is empty once the authority has confirmed that.
	Registrar string `json:"registrar,omitzero"`
}

// Signer names who has retired the life.
func (r *Retirement) Signer() string {
	if r.Registrar == "" {
		return "the authority"
	}
	return "the registrar " + r.Registrar
}

// retirementOf returns the retirement that the statements show of a finished life, unless that life refutes it.
func (f *Fold) retirementOf(l *lifeFold) *Retirement {
	var shown quorum.Retirements
	for server, s := range f.statements {
		if held := heldOf(s, l.number); held != nil {
			shown.Add(server, held.Order)
			shown.Add(server, held.Notice)
		}
	}
	believed, registrar := shown.Believed(f.files.Own, l.agreesWith)
	if believed == nil {
		return nil
	}
	return &Retirement{Date: believed.Date.UTC(), Epoch: believed.Epoch, Registrar: registrar}
}

// lastShownEpoch returns the highest of which anything signed was seen, or that four servers claim.
func (l *lifeFold) lastShownEpoch() uint32 {
	last := max(l.lastEpoch, l.attested.lastEpoch)
	for _, end := range l.signedEnds {
		last = max(last, end.checkpoint.Epoch)
	}
	for _, saved := range l.lastSaved {
		last = max(last, saved.Checkpoint.Epoch)
	}
	return last
}

// agreesWith reports whether nothing that is shown of the life refutes a retirement. That may name a later
// epoch than any that is shown: a killed host's last checkpoint can be on one server, whose disk is then replaced.
func (l *lifeFold) agreesWith(r *trust.Retirement) bool {
	isAnothers := l.record.enrollment != nil && l.record.enrollment.Digest() != r.Enrollment
	namesRival := l.place.position.Epoch == r.Epoch && l.place.checkpoint != r.Checkpoint
	return r.Epoch >= l.lastShownEpoch() && !isAnothers && !namesRival
}

// endsBeforeWindow reports whether nothing proven of a finished life reaches the window.
// One life that is asked for alone says nothing of whether its host existed, so it is judged without this file.
func (l *lifeFold) endsBeforeWindow() bool {
	return l.params.OnlyLife == 0 && l.params.timeWindow().HasSince && !l.edges.entered && !l.edges.passed && len(l.purges) == 0
}

// wasRetiredLongBefore reports whether the life lies before the window, however it has ended.
func (l *lifeFold) wasRetiredLongBefore() bool {
	r := l.record.retirement
	return r != nil && l.endsBeforeWindow() && r.Date.UnixMicro()+retirementSlack < l.window.Since
}

// An existence says where a life lies in time, as seen from the window.
type existence int

const (
	mayExist     existence = iota // at the window's end
	endedBefore                   // the window's start
	endedInside                   // the window, in a clean stop
	claimedAfter                  // the window's end, and no receipts bear that out
	beganAfter
)

// noteExistence is the last step for a life. One that ended before the window counts as stopped from then on (R25).
func (l *lifeFold) noteExistence(stopped bool) {
	record := &l.record
	record.existence = l.existence(stopped)
	if record.existence != endedBefore || record.span.Stopped {
		return
	}
	record.span.Stopped = record.span.Seen
	record.span.StoppedAt = l.place.time
	if l.params.timeWindow().HasUntil {
		record.absent, record.isUnsure = l.place.next, false
	}
}

// existence needs no slack after a clean stop, which the host itself has sealed.
func (l *lifeFold) existence(stopped bool) existence {
	window, record := l.params.timeWindow(), &l.record
	isRetiredAtStop := stopped && record.retirement != nil && record.retirement.Epoch == l.lastEpoch
	retiredBy, isRetiredByCut := l.cut.RetiredBy()
	switch {
	case l.cut.LacksEnding():
		return mayExist // the clocks that may have dated the cut too early have dated its retirement too
	case l.wasRetiredLongBefore():
		return endedBefore
	case l.endsBeforeWindow() && isRetiredByCut && retiredBy.UnixMicro() < window.Since:
		return endedBefore
	case l.endsBeforeWindow() && isRetiredAtStop && record.retirement.Date.UnixMicro() < window.Since:
		return endedBefore
	case window.HasUntil && isRetiredAtStop && record.retirement.Date.UnixMicro() <= window.Until:
		return endedInside
	case !window.HasUntil || !record.span.FromStart || recording.Clamp(record.span.First) <= window.Until:
		return mayExist
	}
	// A clock that is ahead could otherwise make a host that was running seem yet to come.
	if witnessedAt, isSaved := record.firstReceipts.WitnessedTime(); isSaved && witnessedAt > window.Until {
		return beganAfter
	}
	return claimedAfter
}

// reportAbsence adds the finding that the host did not exist at the window's end, if that
// is shown and nothing else is in doubt. It returns the verdict so far.
func (o *outcome) reportAbsence(params *Parameters, records []lifeRecord) Verdict {
	lives := map[existence]int{}
	var retired Finding
	for _, record := range records {
		lives[record.existence]++
		if record.existence == endedInside {
			retired = Finding{Kind: HostRetired, Life: record.number, First: record.next, Detail: sayRetired, Time: TimeOf(record.span.StoppedAt)}
		}
	}
	switch {
	case len(records) == 0 || lives[mayExist] > 0 || o.findings.verdict != Intact || params.PredatesAbsence || params.OnlyLife != 0:
	case lives[claimedAfter] > 0:
		o.isMisled = true // an audit has no receipts
	case lives[endedInside] > 0:
		o.findings.add(retired)
	default:
		o.findings.add(Finding{Kind: HostAbsent, Detail: sayHostAbsent})
	}
	return o.findings.verdict
}

// answersForItself reports whether no life of a registrar's may cover a time in which this one was not recording.
// The registrar's thief could otherwise begin a decoy, and stop the true host for a while unseen.
func (r *lifeRecord) answersForItself() bool {
	hasEnded := r.isCutWhole || r.retirement != nil && r.span.Stopped
	return r.existence == mayExist && !hasEnded
}

func (r *lifeRecord) isRegistrars() bool { return r.enrollment != nil && r.enrollment.IsRegistrars() }

// spansBeside returns the spans of all lives, with nothing seen of those that may not cover a stop of records[i].
func spansBeside(records []lifeRecord, i int) []recording.Span {
	spans := make([]recording.Span, len(records))
	for j := range records {
		if j == i || !records[j].isRegistrars() || !records[i].answersForItself() {
			spans[j] = records[j].span
		}
	}
	return spans
}

// reportUncovered is for a window at whose end some life was recording. It opens that if the life may be a decoy.
func (o *outcome) reportUncovered(params *Parameters, records []lifeRecord) {
	coversAll := func(r lifeRecord) bool { return r.absent == 0 && !r.isRegistrars() }
	if slices.ContainsFunc(records, coversAll) {
		return
	}
	for _, record := range records {
		if record.answersForItself() {
			o.reportDoubt(params.Question.Window, record.number, OpenEnd, record.absent, sayUncovered)
		}
	}
}

// describeEnrollment says in the summary of a life which registrar has begun it, if any.
func (f *Fold) describeEnrollment(summary *Life, e *trust.Enrollment) {
	if e == nil || !e.IsRegistrars() {
		return
	}
	if registrar, _ := e.Issuer(f.params.Cluster); registrar != nil {
		summary.Registrar = registrar.Name
		summary.RegistrarRevoked = registrar.IsRevoked(f.files.Own)
	}
}

// CurrentLife returns the last life that is neither retired nor cut whole, or else the last. The report must have one.
func (r *Report) CurrentLife() Life {
	for _, life := range slices.Backward(r.Lives) {
		isCutWhole := func(cut CutOrder) bool { return cut.Life == life.Life && cut.Epoch == 0 }
		if life.Retirement == nil && !slices.ContainsFunc(r.Cuts, isCutWhole) {
			return life
		}
	}
	return r.Lives[len(r.Lives)-1]
}

// History says in sentences who has begun and ended l, where that was not just the authority's enrollment.
func (l Life) History() (sentences []string) {
	if l.Registrar != "" {
		sentences = append(sentences, fmt.Sprintf("Life %d was enrolled by the registrar %s. That its keys are those of this host is the registrar's word.", l.Life, l.Registrar))
	}
	if l.RegistrarRevoked {
		sentences[0] += " The authority has since revoked that registrar."
	}
	if r := l.Retirement; r != nil {
		sentences = append(sentences, fmt.Sprintf("Life %d was retired by %s on %s, and the servers show no later epoch of it. "+
			"Only an inventory that is kept elsewhere shows whether the host was meant to go.", l.Life, r.Signer(), r.Date.Format(time.RFC3339)))
	}
	return sentences
}
