package rebuild

import (
	"bufio"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/judge"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// readAhead bounds the bytes of evidence that are being proven at one time.
const readAhead = 96 << 20

var errUnsigned = errors.New("a record is not signed by the investigator: the file was changed after it was written")

// Verify repeats a rebuild from its evidence, with no server and no secret. It
// calls each for the same entries and returns the same report. Of the cluster
// file it uses only the authority and the name, so any version will do.
func Verify(ctx context.Context, clusterFile string, evidence io.Reader, each func(Entry) error) (*Report, error) {
	return VerifyApart(ctx, clusterFile, evidence, each, nil)
}

// VerifyApart is Verify, and also passes on what Request.Apart was given.
func VerifyApart(ctx context.Context, clusterFile string, evidence io.Reader, each func(Entry) error, apart func(e Entry, why string)) (*Report, error) {
	cluster, err := identity.LoadCluster(clusterFile)
	if err != nil {
		return nil, err
	}
	return verify(ctx, cluster, evidence, each, apart)
}

// A verifier reads evidence ahead on all cores, and folds it in order.
type verifier struct {
	*fold
	reader *evidenceReader
	known  atomic.Pointer[chain.Checkpoint]

	disclosed disclosures
}

// A step is a record on its way through a verifier.
type step struct {
	*record
	done    chan struct{}
	arena   judge.Arena
	dossier *judge.Dossier
	err     error
}

func verify(ctx context.Context, trusted *trust.Cluster, evidence io.Reader, each func(Entry) error, apart func(Entry, string)) (*Report, error) {
	v := new(verifier)
	b, err := v.open(trusted, evidence)
	if err == nil {
		v.fold, err = newFold(b, each, apart)
	}
	if err != nil {
		return nil, refusal(err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	steps, room := make(chan *step, 2*runtime.GOMAXPROCS(0)), semaphore.NewWeighted(readAhead)
	go v.readAll(ctx, steps, room)
	heard := -1
	for {
		var s *step
		select {
		case s = <-steps:
			<-s.done
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		switch {
		case s.err == io.EOF && heard >= 0:
			return v.conclude(trusted, heard)
		case s.err != nil:
			return nil, refusal(s.err)
		case heard >= 0:
			return nil, refusal(errors.New("records follow its end"))
		}
		if heard, err = v.apply(s); errors.Is(err, errOrder) || errors.Is(err, codec.ErrMalformed) {
			return nil, refusal(err)
		} else if err != nil {
			return nil, err
		}
		s.arena.Free()
		room.Release(s.weight())
	}
}

func refusal(err error) error {
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		err = errors.New("it is cut short")
	}
	return fmt.Errorf("%w: %w", ErrEvidence, err)
}

// open reads the first record, and checks whose word the rest is.
func (v *verifier) open(trusted *trust.Cluster, evidence io.Reader) (b brief, err error) {
	if v.reader, err = newEvidenceReader(bufio.NewReader(evidence)); err != nil {
		return b, err
	}
	first, err := v.reader.next()
	if err != nil {
		return b, err
	}
	b, err = parseBrief(trusted, first.body)
	if errors.Is(err, trust.ErrOtherCluster) {
		return b, errors.New("it is from another cluster than the cluster file names")
	}
	if err != nil {
		return b, err
	}
	switch {
	case first.kind != recordBrief || !b.grant.Link.Signed(first.link.signed(), first.signature):
		return b, errUnsigned
	case b.grant.Verify(b.cluster) != nil || !b.grant.Covers(b.question.Host):
		return b, errors.New("whoever signed it had no grant for its host")
	}
	return b, nil
}

func (r *record) weight() int64 { return min(int64(len(r.body)), readAhead) }

func (v *verifier) readAll(ctx context.Context, steps chan<- *step, room *semaphore.Weighted) {
	for {
		s := &step{done: make(chan struct{})}
		r, err := v.reader.next()
		if s.record, s.err = r, err; err != nil {
			close(s.done)
		} else if room.Acquire(ctx, r.weight()) != nil {
			return
		} else {
			go v.prove(s)
		}
		select {
		case steps <- s:
		case <-ctx.Done():
			return
		}
		if err != nil {
			return
		}
	}
}

func (v *verifier) prove(s *step) {
	defer close(s.done)
	if !v.grant.Link.Signed(s.link.signed(), s.signature) {
		s.err = errUnsigned
	} else if s.kind == recordDossier {
		court := judge.Court{Cluster: v.cluster, Stream: chain.Stream{Host: v.question.Host}, Known: v.known.Load(), Eager: true, Arena: judge.NewArena()}
		s.dossier, s.err = court.Read(s.body)
		s.arena = court.Arena
		v.known.Store(court.Known)
	}
}

// apply folds in one record. For the last it returns the count in it, and otherwise -1.
func (v *verifier) apply(s *step) (heard int, err error) {
	r := codec.NewReader(s.body)
	switch s.kind {
	case recordStatement:
		statement := new(chain.Statement)
		if statement.Read(r); r.Done() == nil {
			v.Statement(statement)
		}
		return -1, r.Err()
	case recordDossier:
		v.disclosed.add(s.dossier)
		return -1, v.Dossier(s.dossier)
	case recordBlank:
		var blank judge.Blank
		if blank.Read(r); r.Done() != nil {
			return -1, r.Err()
		}
		return -1, v.Blank(&blank)
	case recordEnd:
		heard = int(r.U8(disperse.Servers))
		return heard, r.Done()
	}
	return -1, codec.ErrMalformed
}

func (v *verifier) conclude(trusted *trust.Cluster, heard int) (*Report, error) {
	report, err := v.finish(heard)
	if err != nil {
		return nil, err
	}
	report.Offline, report.EvidenceSHA256 = true, hex.EncodeToString(v.reader.whole.Sum(nil))
	report.Discloses = v.disclosed
	report.Caveats = append(report.Caveats, "That this evidence leaves out nothing that the servers showed is the word of "+v.grant.Holder+", who signed it.")
	if report.SignerRevoked = trusted.IsRevoked(v.grant.Link); report.SignerRevoked {
		report.Caveats = append(report.Caveats, "The authority has revoked the key that signed this evidence.")
	}
	return report, nil
}
