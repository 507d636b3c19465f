package rebuild

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
)

func (s *script) verify(t testing.TB, evidence []byte) (*outcome, error) {
	o := new(outcome)
	var err error
	o.Report, err = verify(t.Context(), s.World.Cluster, bytes.NewReader(evidence), o.each, nil)
	return o, err
}

func records(t testing.TB, evidence []byte) (all []*record) {
	r, err := newEvidenceReader(bytes.NewReader(evidence))
	check(t, err)
	for {
		next, err := r.next()
		if err == io.EOF {
			return all
		}
		check(t, err)
		all = append(all, next)
	}
}

// forge signs records again, as a dishonest investigator can.
func (s *script) forge(t testing.TB, records []*record) []byte {
	var out bytes.Buffer
	w := newEvidenceWriter(&out, s.key)
	for _, r := range records {
		check(t, w.write(r.kind, func(b []byte) []byte { return append(b, r.body...) }))
	}
	return out.Bytes()
}

func TestChangedEvidenceIsRefused(t *testing.T) {
	s := host(t).begin().batch(2, chain.Stop)
	s.silent = 0b111
	good := s.run(t, chain.Whole, nil).evidence.Bytes()
	refused := func(what string, at int, evidence []byte) {
		t.Helper()
		if _, err := s.verify(t, evidence); !errors.Is(err, ErrEvidence) {
			t.Fatalf("%s at %d: %v", what, at, err)
		}
	}
	for i := 0; i < len(good); i += 29 {
		changed := slices.Clone(good)
		changed[i] ^= 1
		refused("a changed byte", i, changed)
	}
	end := len(evidenceLine)
	for _, r := range records(t, good) {
		next := end + recordPrefix + len(r.body) + len(r.signature)
		refused("a cut", end, good[:end])
		refused("a cut", next-1, good[:next-1])
		refused("a record left out", end, slices.Concat(good[:end], good[next:]))
		refused("a record twice", end, slices.Concat(good[:next], good[end:]))
		end = next
	}
	refused("a byte more", end, append(slices.Clone(good), 0))

	other := newScript(fixture.New(), "web-1").epoch(chain.Stop)
	refused("another cluster's", 0, other.run(t, chain.Whole, nil).evidence.Bytes())
	s.key, s.grant = s.World.Investigator("*")
	s.grant.NoEntries = true
	check(t, s.grant.Sign(s.World.Cluster, s.World.Authority))
	refused("a watcher's grant", 0, s.fold(t, chain.Whole, nil, 1, s.signedEpochs()).evidence.Bytes())
	s.key, s.grant = s.World.Investigator("db-*")
	refused("no grant for the host", 0, s.fold(t, chain.Whole, nil, 1, s.signedEpochs()).evidence.Bytes())
}

func TestAnInvestigatorCannotMakeACutStreamIntact(t *testing.T) {
	s := host(t).epoch(chain.Stop).epoch(chain.Stop).epoch(chain.Stop)
	all := records(t, s.run(t, chain.Whole, nil).evidence.Bytes())
	first := slices.IndexFunc(all, func(r *record) bool { return r.kind == recordSignedEpoch })
	for want, kept := range map[string][]*record{
		"damaged; valid 7-18; gap 1-6; stopped 13":          slices.Concat(all[:first], all[first+1:]),
		"damaged; valid 1-6 13-18; gap 7-12":                slices.Concat(all[:first+1], all[first+2:]),
		"open; valid 1-12; stopped 7; open-end 13":          slices.Concat(all[:first+2], all[first+3:]),
		"open; valid; open-end 1":                           slices.Concat(all[:first], all[first+4:]),
		"incomplete; valid 1-12; stopped 7; unavailable 13": slices.Concat(all[:4], all[first:first+2], all[first+3:]),
	} {
		o, err := s.verify(t, s.forge(t, kept))
		check(t, err)
		o.is(t, want)
	}
	all[first], all[first+1] = all[first+1], all[first]
	if _, err := s.verify(t, s.forge(t, all)); !errors.Is(err, ErrEvidence) {
		t.Errorf("epochs out of order: %v", err)
	}
}

// The investigator has the epoch secret and signs the evidence, and still cannot
// make a false entry valid (P6). Only the record that was changed is proven again:
// most of the fifty signatures are in the others, and would take nearly all of the time.
func FuzzForgedEvidence(f *testing.F) {
	s := newScript(fixture.New(), "web-1").begin().batch(2, chain.Stop)
	s.silent = 0b111
	good := records(f, s.run(f, chain.Whole, s.lastSaved()).evidence.Bytes())
	sound, proven := s.opened(f, good[0]), make([]*step, len(good))
	for i, r := range good[1:] {
		proven[i+1] = s.proven(f, sound, r)
		check(f, sound.apply(proven[i+1]))
		for at := 0; at < len(r.body); at += 61 {
			f.Add(uint8(i+1), uint16(at), []byte{0x55})
		}
	}
	f.Add(uint8(0), uint16(0), []byte{})
	// The input is only a patch to a bundle, which is verified whole, in slabs of 512 KiB.
	fuzz.Limit{Fixed: 2 << 20}.Run(f, func(t *testing.T, which uint8, at uint16, patch []byte) {
		i, o := int(which)%len(good), new(outcome)
		forged := &record{kind: good[i].kind, body: slices.Clone(good[i].body)}
		copy(forged.body[int(at)%len(forged.body):], patch)
		v, steps := &verifier{params: sound.params}, slices.Clone(proven)
		if i > 0 {
			steps[i] = s.proven(t, sound, forged)
			defer steps[i].arena.Free()
		} else if v = s.opened(t, forged); v == nil {
			return
		}
		var err error
		v.fold, err = verdict.NewFold(v.params, verdict.Options{Valid: o.each})
		for j := 1; j < len(steps) && err == nil; j++ {
			if err = steps[j].err; err == nil {
				err = v.apply(steps[j])
			}
		}
		if err == nil {
			o.Report, err = v.fold.Finish(v.heard)
		}
		if err == nil {
			o.is(t, o.String())
		} else if len(patch) == 0 {
			t.Fatal(err)
		}
	})
}

// opened returns a verifier that has read its first record, or nil if that is refused.
func (s *script) opened(t testing.TB, first *record) *verifier {
	v, err := newVerifier(s.World.Cluster, bytes.NewReader(s.forge(t, []*record{first})), verdict.Options{Valid: new(outcome).each})
	if err != nil {
		return nil
	}
	return v
}

func (s *script) proven(t testing.TB, v *verifier, r *record) *step {
	signed := &step{record: records(t, s.forge(t, []*record{r}))[0], done: make(chan struct{})}
	v.prove(signed)
	return signed
}

func FuzzEvidenceReader(f *testing.F) {
	s := newScript(fixture.New(), "web-1").begin().batch(2, chain.Stop)
	f.Add(s.run(f, chain.Whole, s.lastSaved()).evidence.Bytes()[len(evidenceLine):])
	f.Add([]byte{recordParameters, 0x3f, 0xff, 0xff, 0xff}) // a length, and nothing behind it
	// A verifier takes its memory in slabs of 512 KiB.
	fuzz.Limit{Fixed: 2 << 20}.Run(f, func(t *testing.T, b []byte) {
		parseReceipts(b, "web-1")
		if o, err := s.verify(t, append([]byte(evidenceLine), b...)); err == nil {
			o.is(t, "intact; valid 1-2")
		}
	})
}

// FuzzForgedBundle is the same attack on the whole of verify, and far slower.
func FuzzForgedBundle(f *testing.F) {
	s := newScript(fixture.New(), "web-1").begin().batch(2, chain.Stop)
	s.silent = 0b111
	good := s.run(f, chain.Whole, s.lastSaved()).evidence.Bytes()
	for at := 0; at < 2700; at += 61 {
		f.Add(uint8(8), uint16(at), []byte{0x55})
	}
	// The input is only a patch to a bundle, which is verified whole, in slabs of 512 KiB.
	fuzz.Limit{Fixed: 2 << 20}.Run(f, func(t *testing.T, which uint8, at uint16, patch []byte) {
		all := records(t, good)
		body := all[int(which)%len(all)].body
		copy(body[int(at)%len(body):], patch)
		o, err := s.verify(t, s.forge(t, all))
		if err == nil {
			o.is(t, o.String())
		}
	})
}

// Headers of format 1 have no stamps, so nothing of that format may be read as if it had.
func TestTheFirstFormatIsRefusedByName(t *testing.T) {
	s := host(t).epoch(chain.Stop)
	older := func(b []byte) []byte { return bytes.Replace(b, []byte("shardwitness/2"), []byte("shardwitness/1"), 1) }
	_, ofEvidence := s.verify(t, older(s.run(t, chain.Whole, nil).evidence.Bytes()))
	_, ofCluster := trust.ParseCluster(older(s.World.Cluster.Marshal()))
	for _, err := range []error{ofEvidence, ofCluster} {
		if err == nil || !strings.Contains(err.Error(), "of format 1") {
			t.Errorf("the error is: %v", err)
		}
	}
}
