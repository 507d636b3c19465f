package rebuild

import (
	"bytes"
	"io"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// withEnd signs a bundle again, with another last record.
func (s *script) withEnd(t *testing.T, bundle []byte, end ...byte) []byte {
	reader, err := newEvidenceReader(bytes.NewReader(bundle))
	check(t, err)
	var changed bytes.Buffer
	w := newEvidenceWriter(&changed, s.key)
	for {
		r, err := reader.next()
		if err == io.EOF {
			return changed.Bytes()
		}
		check(t, err)
		if r.kind == recordEnd {
			r.body = end
		}
		check(t, w.write(r.kind, func(b []byte) []byte { return append(b, r.body...) }))
	}
}

// Promise 29.
func TestEvidenceSaysIfItsSignerMayHaveSeenAnotherVerdict(t *testing.T) {
	for _, c := range []struct {
		close chain.End
		end   []byte
		want  Verdict
	}{
		{chain.More, []byte{10}, "unrecorded"},
		{chain.More, []byte{10, 0}, Intact},
		{chain.More, []byte{10, 3}, ""},
		{chain.Stop, []byte{10}, ""},
	} {
		s := newScript(fixture.New(), "web-1").dated(c.close)
		o := s.run(t, chain.Whole, nil)
		report, err := verify(t.Context(), s.World.Cluster, bytes.NewReader(s.withEnd(t, o.evidence.Bytes(), c.end...)), new(outcome).each, nil)
		check(t, err)
		if report.Verdict != o.Verdict || report.SignersVerdict != c.want {
			t.Errorf("with the end %v it is %s, and its signer's verdict is %q", c.end, report.Verdict, report.SignersVerdict)
		}
	}
}

// Promise 29. One earlier build called this intact, and another open, and both wrote the same bytes.
func TestEarlierEvidenceClaimsNoVerdictOfItsSigner(t *testing.T) {
	s := host(t).dated(chain.More)
	o := s.showing(s.CutWholeWith(trust.EndUnsaid), oneServer).without(at(1, 0)).run(t, chain.Whole, nil)
	report, err := verify(t.Context(), s.World.Cluster, bytes.NewReader(s.withEnd(t, o.evidence.Bytes(), 10)), new(outcome).each, nil)
	check(t, err)
	if report.Verdict != Open || report.SignersVerdict != "unrecorded" {
		t.Errorf("it is %s, and its signer's verdict is %q", report.Verdict, report.SignersVerdict)
	}
}

// Promise 29. An earlier version did not read the cut's word of a clean stop, and called this open.
func TestEarlierEvidenceSaysIfItsSignerMayHaveSeenAWorseVerdict(t *testing.T) {
	s := host(t).dated(chain.Stop)
	o := s.showing(s.CutWhole(), oneServer).without(at(1, 0)).run(t, since(s.Now+hour), nil)
	report, err := verify(t.Context(), s.World.Cluster, bytes.NewReader(s.withEnd(t, o.evidence.Bytes(), 10)), new(outcome).each, nil)
	check(t, err)
	if report.Verdict != Intact || report.SignersVerdict != "unrecorded" {
		t.Errorf("it is %s, and its signer's verdict is %q", report.Verdict, report.SignersVerdict)
	}
}
