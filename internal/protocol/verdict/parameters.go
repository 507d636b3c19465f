package verdict

import (
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Parameters is all that a verdict depends on besides the statements and the epochs.
// It is the first record of evidence.
type Parameters struct {
	Cluster   *trust.Cluster
	Grant     *trust.Grant
	Question  chain.Question
	OnlyLife  uint32             // zero if all lives were asked for
	Now       int64              // the investigator's clock
	LastSaved []*chain.LastSaved // from the host's receipts file
	// ImageSignatures are on the grant, in the place of the authority's, if the servers' images were read (R1).
	ImageSignatures []trust.ImageSignature
	// TrustsReceipts is the investigator's word that no thief has written to that file: see unmarked_receipts.go.
	TrustsReceipts bool
	// PredatesAbsence is set for evidence from before R51, which keeps the verdict that it was given.
	PredatesAbsence bool
	// PredatesUncheckable is the same for evidence of a purged host from before the rule in unmarked_purged.go.
	PredatesUncheckable bool
	// PredatesUngranted is the same for evidence under a grant with a beginning, from before the rule in ungranted.go.
	PredatesUngranted bool
}

// asksFor reports whether a life is part of the question.
func (p *Parameters) asksFor(life uint32) bool { return p.OnlyLife == 0 || p.OnlyLife == life }

func (p *Parameters) timeWindow() recording.Window {
	return recording.NewWindow(p.Question.Window.Since, p.Question.Window.Until, p.Now)
}

// checkLastSaved verifies the receipts file. It comes from the host's disk, where the
// intruder was, and a false one would have honest servers blamed for a truncation.
func (p *Parameters) checkLastSaved() error {
	for _, saved := range p.LastSaved {
		enrollment := &saved.Checkpoint.Enrollment
		if enrollment.Host != p.Question.Host || !saved.Valid(p.Cluster) {
			return fmt.Errorf("the receipts for life %d are not signed by %s and seven servers of this cluster", enrollment.Life, p.Question.Host)
		}
	}
	return nil
}

// Options say where a fold's entries go, and what it is given.
type Options struct {
	// Valid gets each valid entry in the window. Its error ends the fold.
	Valid func(Entry) error
	// Apart, if not nil, gets those that the host's keys signed and that are not valid.
	Apart func(e Entry, why string)
	// SkipWitnessed leaves Entry.Witnessed out. It changes nothing in the report.
	SkipWitnessed bool
	// HeadersOnly says that batches come without their entries and notes, as in an audit.
	HeadersOnly bool
	// RevokedBefore is for an audit: Revocations.Before of a rebuild whose window begins at the same time.
	RevokedBefore []uint32
	// Checker, if not nil, spares the fold a signature that it has passed before. The
	// statements of hundreds of hosts share one.
	Checker *chain.StatementChecker
	// Follower, if not nil, gets the valid entries in the place of Valid. It also takes the
	// findings as they are made, so the report has only those that it has left.
	Follower *Follower
}

// An Entry is one log entry.
type Entry struct {
	Host string
	Life uint32
	Seq  uint64
	Time time.Time // the host's claim
	// Witnessed is when the servers saw the checkpoint of the entry's epoch, by
	// their signed receipts. It is zero if the host sealed none.
	Witnessed time.Time
	// Source is the input or the file by which the entry came, and Sender what the host knew of
	// the other end. They are a route, and not an author (R38). Either may be empty.
	Source, Sender string
	Data           []byte // valid only during the call that passes it

	unchecked *proof.Receipts // only if Witnessed was skipped
}

// FindWitnessed sets Witnessed after all, in an entry for which that was skipped. It costs
// seven signatures for each epoch, and may be called only by the goroutine that was passed the entry.
func (e *Entry) FindWitnessed() {
	if e.unchecked != nil {
		e.Witnessed = witnessed(e.unchecked)
	}
}

// TimeOf converts a host's claim, in microseconds. A thief can claim any time, so the
// result is kept within the years that RFC 3339 can write.
func TimeOf(micros int64) time.Time {
	const year2, year9999 = -62104060800e6, 253370764800e6
	return time.UnixMicro(min(max(micros, year2), year9999)).UTC()
}
