package attack

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// An investigator has a key of its own, so that it can be told its own lies.
type investigator struct {
	*rebuild.Investigator
	site *site
	key  trust.Key
}

// investigator returns one to whom nobody lies yet. Those of tests that have ended
// are used again, since their handshakes cost more than a rebuild.
func (s *site) investigator(t *testing.T) (v *investigator) {
	select {
	case v = <-s.idle:
	default:
		v = s.newInvestigator(t)
	}
	t.Cleanup(func() {
		select {
		case s.idle <- v.hears(everyone, nil):
		default:
			v.Close()
		}
	})
	return v
}

func (s *site) newInvestigator(t *testing.T) *investigator {
	return s.newNarrowInvestigator(t, trust.Narrowing{})
}

func (s *site) newNarrowInvestigator(t *testing.T, narrowing trust.Narrowing) *investigator {
	dir := filepath.Join(t.TempDir(), "investigator")
	id, request, err := identity.CreateOn(s.office.Disk(), dir, identity.Investigator, "halden")
	check(t, err)
	grant := &trust.Grant{Holder: "halden", Link: request.Link, Hosts: []string{"*"}, NotAfter: time.Now().Add(time.Hour).Truncate(time.Second), Narrowing: narrowing}
	check(t, grant.Sign(s.Cluster, s.Authority))
	check(t, id.Install(identity.EncodeGrant(grant)))
	connected, err := rebuild.ConnectOn(s.office, s.file, dir)
	check(t, err)
	return &investigator{connected, s, request.Link}
}

// hears has servers tell v a story.
func (v *investigator) hears(liars disperse.Set, story *hostile.Story) *investigator {
	v.site.tell(liars, v.key, story)
	return v
}

// hearsFirst is hears, with all other servers answering late.
func (v *investigator) hearsFirst(liars disperse.Set, story *hostile.Story) *investigator {
	return v.hears(everyone&^liars, late).hears(liars, story)
}

var late = &hostile.Story{Honest: true, Delay: 50 * time.Millisecond}

// An outcome is all that a rebuild gave.
type outcome struct {
	*rebuild.Report
	valid, apart []rebuild.Entry
}

// With the tag "integration" these give every bundle to the second verifier, once all tests have run.
var (
	keepEvidence  = func(t *testing.T, clusterFile string, bundle []byte) {}
	secondOpinion = func() error { return nil }
)

// rebuild also has the evidence verified offline, which must agree.
func (v *investigator) rebuild(t *testing.T, r rebuild.Request) *outcome {
	t.Helper()
	var err error
	o, again, evidence := new(outcome), new(outcome), new(bytes.Buffer)
	r.Evidence, r.Apart = evidence, func(e rebuild.Entry, _ string) {
		e.Data = slices.Clone(e.Data)
		o.apart = append(o.apart, e)
	}
	o.Report, err = v.Rebuild(patient(t), r, o.keep)
	check(t, err)
	keepEvidence(t, v.site.file, evidence.Bytes())
	again.Report, err = rebuild.Verify(patient(t), v.site.file, evidence, again.keep)
	check(t, err)
	if again.String() != o.String() {
		t.Errorf("the rebuild gave\n  %v\nand its evidence gives\n  %v", o, again)
	}
	if again.Apart != o.Apart {
		t.Errorf("the rebuild set %d entries apart, and its evidence sets %d apart", o.Apart, again.Apart)
	}
	return o
}

func (o *outcome) keep(e rebuild.Entry) error {
	e.Data = slices.Clone(e.Data)
	o.valid = append(o.valid, e)
	return nil
}

// ranges writes sequence numbers in their order, as in "1-5 11-20 2:1-5", where
// the last is of life 2.
func ranges(entries []rebuild.Entry) string {
	var words []string
	for i := 0; i < len(entries); {
		first, n := entries[i], 1
		for i+n < len(entries) && entries[i+n].Life == first.Life && entries[i+n].Seq == first.Seq+uint64(n) {
			n++
		}
		words, i = append(words, span(first.Life, first.Seq, first.Seq+uint64(n)-1)), i+n
	}
	return strings.Join(words, " ")
}

func span(life uint32, first, last uint64) string {
	s := fmt.Sprint(first, "-")
	if last > 0 {
		s += fmt.Sprint(last)
	}
	if life > 1 {
		s = fmt.Sprint(life, ":", s)
	}
	return s
}

// String gives the verdict, the valid entries and the findings that decide the
// verdict, as in "damaged; valid 1-5 11-20; gap 6-10; open-end 21-". Findings of
// one kind that touch are joined.
func (o *outcome) String() string {
	var findings []rebuild.Finding
	for _, f := range o.Findings {
		if n := len(findings); f.Kind.Verdict() == rebuild.Intact {
			continue
		} else if n > 0 && findings[n-1].Kind == f.Kind && findings[n-1].Life == f.Life && findings[n-1].Last > 0 && findings[n-1].Last+1 == f.First {
			findings[n-1].Last = f.Last
		} else {
			findings = append(findings, f)
		}
	}
	words := []string{string(o.Verdict), strings.TrimSpace("valid " + ranges(o.valid))}
	for _, f := range findings {
		words = append(words, string(f.Kind)+" "+span(f.Life, f.First, f.Last))
	}
	return strings.Join(words, "; ")
}

// is fails the test unless every valid entry is the honest host's, and the
// outcome is one of those given. There are several only where the rules leave a choice.
func (o *outcome) is(t *testing.T, allowed ...string) {
	t.Helper()
	for _, e := range o.valid {
		if want := text(chain.Stream{Host: o.Host, Life: e.Life}, e.Seq); string(e.Data) != want {
			t.Errorf("a false entry passed as valid: %q, where the host wrote %q", e.Data, want)
		}
	}
	if o.Entries != uint64(len(o.valid)) {
		t.Errorf("the report counts %d entries, and %d were given", o.Entries, len(o.valid))
	}
	if !slices.Contains(allowed, o.String()) {
		t.Errorf("got  %v\nwant %s\nfindings: %+v", o, strings.Join(allowed, "\n or  "), o.Findings)
	}
}

func (o *outcome) found(kind rebuild.Kind) []rebuild.Finding {
	return slices.DeleteFunc(slices.Clone(o.Findings), func(f rebuild.Finding) bool { return f.Kind != kind })
}

func whole(h *host) rebuild.Request { return rebuild.Request{Host: h.name()} }

func withReceipts(h *host) rebuild.Request {
	return rebuild.Request{Host: h.name(), Receipts: h.lastReceipts()}
}

func trustingReceipts(h *host) rebuild.Request {
	request := withReceipts(h)
	request.TrustReceipts = true
	return request
}

// between asks for the times from one batch's first entry to another's last.
func between(first, last *part) rebuild.Request {
	return rebuild.Request{Host: first.checkpoint.Enrollment.Host, Since: time.UnixMicro(first.batch.MinTime), Until: time.UnixMicro(last.batch.MaxTime)}
}

// hostIn asks for the host whose identity folder is given.
func hostIn(dir string) rebuild.Request { return rebuild.Request{Host: filepath.Base(dir)} }
