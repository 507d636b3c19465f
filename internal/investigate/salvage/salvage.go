// Package salvage reads the spool of a host that can no longer save it, because it was revoked or cloned.
//
// A spool holds only ciphertext, but each checkpoint in it has the ten wrapped key shares. Servers open
// those for the holder of a grant. Every entry that comes out has passed the checks of a rebuild: the
// checkpoint leads back to the authority, the header is signed, the root fits, and the entry's own tag
// passes. So the host's keys sealed it at that number. What the spool cannot show is that no thief had
// those keys by then, or that nothing is missing. That is why none of it is ever called valid.
package salvage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A Client puts questions to the servers, as wire.Client does.
type Client interface {
	Cluster() *trust.Cluster
	Ask(ctx context.Context, server int, question wire.Message, each func(wire.Frame) error) error
}

// A Job says what to salvage.
type Job struct {
	Spool    fs.FS
	Grant    *trust.Grant
	Client   Client
	Patience time.Duration // for the answers to one question
}

// A Fate says what became of some entries of the spool.
type Fate int

// The fates.
const (
	Salvaged     Fate = iota
	Unanswered        // fewer than four servers gave their key shares
	OutsideGrant      // the epoch claims a time after the grant's end
	Deleted           // the authority has cut or purged the epoch
	Spoiled           // the batch or the entry is not as it was sealed, or no key share opens it
	Unnamed           // they were read, but only a registrar says that their keys are the host's
)

// A Run is entries with consecutive numbers and one fate.
type Run struct {
	Stream      chain.Stream
	First, Last uint64
	Fate        Fate
}

// A Report accounts for all that is in the spool.
type Report struct {
	Runs    []Run    // in the order of the spool
	Damage  []error  // of its files
	Unknown int      // records that no checkpoint of this cluster vouches for
	Others  []string // its hosts that the grant does not cover
	// Leftovers counts the batches that the spool's state calls saved, and whose checkpoints it no longer
	// has. The emitter removes a file once it is saved, and the next can begin in the middle of an epoch.
	Leftovers int
	// Faults says why each server's answer ended early, if it did while some key share was lacking.
	Faults [disperse.Servers]error
}

// An epoch is a signed checkpoint, and what the servers have said of it.
type epoch struct {
	checkpoint *chain.Checkpoint

	shares   [disperse.Servers]disperse.Secret
	givers   disperse.Set
	withheld [wire.LastWithholding + 1]disperse.Set
	secret   *disperse.Secret // nil until it is found
}

// A salvaging is the state of one call of Salvage.
type salvaging struct {
	Job
	report Report
	epochs map[chain.Hash]*epoch
	needed map[chain.Hash]bool // the checkpoints under which there are entries
	others map[string]bool
	seen   map[chain.Hash]bool // the batches that have been opened
	names  quorum.Names

	savedBelow map[chain.Stream]uint32 // the epoch that the state has reached

	opener   *chain.Opener // for the epoch of the last batch
	openerOf *epoch
}

// Salvage calls each for every entry of a spool that opens, in the order of the spool. Its fate is Salvaged or Unnamed.
func Salvage(ctx context.Context, job Job, each func(verdict.Entry, Fate) error) (*Report, error) {
	if job.Grant.NoEntries || job.Grant.HasPeriod() {
		return nil, fmt.Errorf("the grant of %s opens no spool: ask the authority for one without --since, --entries-until or --no-entries", job.Grant.Holder)
	}
	s := &salvaging{Job: job, epochs: map[chain.Hash]*epoch{}, needed: map[chain.Hash]bool{}, others: map[string]bool{}, seen: map[chain.Hash]bool{}}
	s.savedBelow = map[chain.Stream]uint32{}
	if _, err := spool.Remains(job.Spool, s.note); err != nil {
		return nil, err
	}
	s.report.Others = slices.Sorted(maps.Keys(s.others))
	if len(s.epochs) == 0 {
		return nil, s.whyNothing()
	}
	if err := s.findSecrets(ctx); err != nil {
		return nil, err
	}
	s.findNames(ctx)

	damage, err := spool.Remains(job.Spool, func(record *spool.Record) error {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		return s.open(record, each)
	})
	s.report.Damage = damage
	return &s.report, err
}

func (s *salvaging) whyNothing() error {
	switch {
	case len(s.others) > 0:
		return fmt.Errorf("the grant of %s does not cover %s: ask the authority for one that does", s.Grant.Holder, s.report.Others[0])
	case s.report.Unknown > 0:
		return errors.New("no checkpoint in the spool is signed for this cluster: check the cluster file")
	}
	return errors.New("no checkpoint was found: name the folder that has the files 'state' and '*.log', which is usually 'spool' in the host's identity")
}

// note takes a record in the first pass, which finds the epochs whose secrets are needed.
func (s *salvaging) note(record *spool.Record) error {
	if record.Checkpoint == nil {
		if record.Header.Count > 0 {
			s.needed[record.Header.Checkpoint] = true
		}
		return nil
	}
	checkpoint, err := chain.ParseCheckpoint(record.Checkpoint)
	if err == nil && s.epochs[checkpoint.Hash()] != nil {
		return nil
	}
	switch {
	case err != nil || checkpoint.Verify(s.Client.Cluster(), nil) != nil:
		s.report.Unknown++
	case !s.Grant.Covers(checkpoint.Enrollment.Host):
		s.others[checkpoint.Enrollment.Host] = true
	default:
		s.epochs[checkpoint.Hash()] = &epoch{checkpoint: checkpoint}
		if record.IsOfState {
			s.savedBelow[checkpoint.Stream()] = max(s.savedBelow[checkpoint.Stream()], checkpoint.Epoch)
		}
	}
	return nil
}

// open takes a record in the second pass.
func (s *salvaging) open(record *spool.Record, each func(verdict.Entry, Fate) error) error {
	header := &record.Header
	if record.Checkpoint != nil || header.Count == 0 || s.seen[header.Fingerprint] {
		return nil
	}
	e := s.epochs[header.Checkpoint]
	if e == nil && s.others[record.Stream.Host] {
		return nil
	}
	if e == nil && record.Epoch < s.savedBelow[record.Stream] {
		s.report.Leftovers++
		return nil
	}
	if e == nil || !header.WellFormed() || !header.SignedUnder(e.checkpoint, header.Checkpoint) {
		s.report.Unknown++
		return nil
	}

	stream := e.checkpoint.Stream()
	contents, fate := s.decrypt(e, record)
	if fate != Salvaged {
		s.report.add(Run{Stream: stream, First: header.FirstSeq, Last: header.NextSeq() - 1, Fate: fate})
		return nil
	}
	s.seen[header.Fingerprint] = true
	if !s.names.Admits(&e.checkpoint.Enrollment) {
		fate = Unnamed
	}
	rest := contents.Entries
	for origin, n := range contents.Notes.Later.Origins.Runs(len(rest)) {
		template := verdict.Entry{Host: stream.Host, Life: stream.Life, Source: origin.Name, Sender: origin.Sender}
		if err := s.passOn(rest[:n], template, fate, each); err != nil {
			return err
		}
		rest = rest[n:]
	}
	return nil
}

// passOn takes some entries that have one source. Out is their template.
func (s *salvaging) passOn(entries []chain.Entry, out verdict.Entry, fate Fate, each func(verdict.Entry, Fate) error) error {
	for _, entry := range entries {
		run := Run{Stream: chain.Stream{Host: out.Host, Life: out.Life}, First: entry.Seq, Last: entry.Seq, Fate: Spoiled}
		if entry.Valid {
			run.Fate = fate
			out.Seq, out.Time, out.Data = entry.Seq, verdict.TimeOf(entry.Time), entry.Data
			if err := each(out, fate); err != nil {
				return err
			}
		}
		s.report.add(run)
	}
	return nil
}

// decrypt is for a batch whose signature has passed.
func (s *salvaging) decrypt(e *epoch, record *spool.Record) (*chain.Contents, Fate) {
	if e.secret == nil {
		return nil, e.whyShut()
	}
	// The header signs the root and not the bytes, and whoever knows the secret can encrypt others.
	if disperse.Encode(record.Ciphertext).Root() != record.Header.Root {
		return nil, Spoiled
	}
	if s.openerOf != e {
		opener, err := chain.NewOpener(e.checkpoint, e.secret)
		if err != nil {
			return nil, Spoiled
		}
		s.opener, s.openerOf = opener, e
	}
	contents, err := s.opener.OpenInPlace(&record.Header.Header, record.Ciphertext, nil)
	if err != nil {
		return nil, Spoiled
	}
	return &contents, Salvaged
}

// add joins a run to the last of its stream, if it goes on from there.
func (r *Report) add(run Run) {
	for i := len(r.Runs) - 1; i >= 0; i-- {
		last := &r.Runs[i]
		if last.Stream != run.Stream {
			continue
		}
		if last.Fate == run.Fate && last.Last+1 == run.First {
			last.Last = run.Last
			return
		}
		break
	}
	r.Runs = append(r.Runs, run)
}
