package attack

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/exhibit"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

// exhibit returns the numbers that an exhibit of a host's first life shows and those that it
// opens, or its error. Each of them must have the honest host's text.
func (v *investigator) exhibit(t *testing.T, h *host, seqs ...uint64) (string, error) {
	t.Helper()
	var req rebuild.ExhibitRequest
	for _, seq := range seqs {
		req.Places = append(req.Places, rebuild.Place{Host: h.name(), Life: 1, Seq: seq})
	}
	file, _, err := v.Exhibit(t.Context(), req)
	if err != nil {
		return "", err
	}
	shows, err := exhibit.Verify(v.site.Cluster, file)
	check(t, err)
	var chosen, opened []rebuild.Entry
	for _, e := range shows.Entries {
		if string(e.Data) != text(h.Stream(), e.Seq) {
			t.Errorf("the exhibit shows entry %d as %q", e.Seq, e.Data)
		}
		opened = append(opened, e.Entry)
		if e.IsChosen {
			chosen = append(chosen, e.Entry)
		}
	}
	return fmt.Sprint(ranges(chosen), " of ", ranges(opened)), nil
}

// vouching returns the story in which each liar answers a question for words with one for some header, changed in some way.
func (s *site) vouching(header chain.SignedHeader, times int, change func(*wire.Vouched)) *hostile.Story {
	return &hostile.Story{Instead: func(server int, question wire.Message) (answers []wire.Message) {
		if question.Kind() != wire.KindAskWords {
			return nil
		}
		answer := &wire.Vouched{Signature: header.Signature, Word: exhibit.UnsignedWord(&header, server, 0)}
		change(answer)
		answer.Word.Sign(s.Cluster.ID(), s.Servers[server].Link())
		for range times {
			answers = append(answers, answer)
		}
		return answers
	}}
}

func asItIs(*wire.Vouched) {}

// R42.
func TestThreeLiarsNeitherSpoilNorPreventAnExhibit(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		h := s.host("exhibited").usual(t)
		header := h.at(1, 2).batch.SignedHeader
		spoiled := header
		spoiled.Signature[0]++
		stories := map[string]*hostile.Story{
			"the truth":                nil,
			"down":                     down,
			"silence":                  {Manner: hostile.Always(hostile.Silent)},
			"a spoiled signature":      s.vouching(spoiled, 1, asItIs),
			"that seven times":         s.vouching(spoiled, 7, asItIs),
			"the true word, repeated":  s.vouching(header, 7, asItIs),
			"another batch":            s.vouching(h.at(1, 1).batch.SignedHeader, 1, asItIs),
			"another server's name":    s.vouching(header, 1, func(v *wire.Vouched) { v.Word.Server = (v.Word.Server + 1) % 10 }),
			"a batch beyond the asked": s.vouching(header, 1, func(v *wire.Vouched) { v.Batch = 9 }),
		}
		for _, how := range []string{"edit", "drop", "reorder", "invent", "truncate", "bad-key"} {
			stories[how] = s.named(t, how, 0)
		}
		for name, story := range stories {
			v := s.newInvestigator(t).hearsFirst(accomplices, story)
			began := time.Now()
			got, err := v.exhibit(t, h, 41, 7, 9, 7, 40)
			if want := "7-7 9-9 40-41 of 6-10 36-45"; got != want || time.Since(began) >= rebuild.DefaultPatience {
				t.Errorf("told %q, it shows %q after %v (%v), and not %q", name, got, time.Since(began), err, want)
			}
			v.Close()
		}

		v := s.newInvestigator(t)
		defer v.Close()
		if _, err := v.exhibit(t, h, 60, 61); err == nil || errors.Is(err, rebuild.ErrTooFewServers) {
			t.Errorf("an entry that was never sealed gives %v", err)
		}
		if _, err := v.hears(servers(0, 1, 2, 3), down).exhibit(t, h, 7); !errors.Is(err, rebuild.ErrTooFewServers) {
			t.Errorf("six servers give %v", err)
		}
	})
}

// wordsFor asks the honest servers, as a forger with a grant would, and counts their words for a batch.
func (s *site) wordsFor(t *testing.T, client *wire.Client, p *part) (words int, err error) {
	position := chain.Position{Epoch: p.checkpoint.Epoch, Index: p.batch.Index}
	question := &wire.AskWords{Batches: []wire.AskedBatch{{Stream: p.checkpoint.Stream(), Position: position, Fingerprint: p.batch.Fingerprint}}}
	for server := range (everyone &^ accomplices).All() {
		err = errors.Join(err, client.Ask(t.Context(), server, question, func(wire.Frame) error {
			words++
			return nil
		}))
	}
	return words, err
}

// R42. The thief has a copy of the host from before the batch, and so more than the header key: his rivals have good tickets and tags.
func TestNoHonestServerVouchesForAThiefsRival(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		victim := s.host("robbed")
		victim.epoch(t, 1, chain.More)
		victim.save(t)
		thief := victim.clone(t)
		saved := victim.batch(perBatch, chain.More)
		victim.save(t)

		s.vouch(accomplices, victim.name())
		inPlace := thief.batch(perBatch, chain.More)
		thief.Tip.NextSeq = saved.batch.FirstSeq
		checkpoint := thief.begin()
		inLaterEpoch := thief.batch(perBatch, chain.More)
		thief.push(t, everyone, inPlace)
		thief.push(t, everyone, checkpoint, inLaterEpoch)
		time.Sleep(time.Minute)

		client, _ := s.narrowClient(t, trust.Narrowing{})
		for p, want := range map[*part]int{saved: 7, inPlace: 0, inLaterEpoch: 0} {
			if words, err := s.wordsFor(t, client, p); words != want || err != nil {
				t.Errorf("batch %d of epoch %d gets %d words (%v), and not %d", p.batch.Index, p.checkpoint.Epoch, words, err, want)
			}
		}
		v := s.newInvestigator(t).hearsFirst(accomplices, s.vouching(inPlace.batch.SignedHeader, 1, asItIs))
		defer v.Close()
		if got, err := v.exhibit(t, victim, 6); got != "6-6 of 6-10" {
			t.Errorf("the exhibit shows %q (%v)", got, err)
		}

		watcher, _ := s.narrowClient(t, trust.Narrowing{NoEntries: true})
		stranger := wire.NewClientOn(s.office, s.Cluster, wire.AsInvestigator(s.Investigator("other-*")))
		defer stranger.Close()
		for _, client := range []*wire.Client{watcher, stranger} {
			if words, err := s.wordsFor(t, client, saved); words > 0 || !isDenied(err) {
				t.Errorf("a grant that opens nothing of the host gets %d words (%v)", words, err)
			}
		}
	})
}

func TestAnEntryFromBeforeAgreementIsNotExhibited(t *testing.T) {
	onSimulatedTime(t, unmarked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		v := s.newInvestigator(t)
		defer v.Close()
		if _, err := v.exhibit(t, s.host("old").usual(t), 7); !errors.Is(err, exhibit.ErrUnmarked) {
			t.Errorf("got %v", err)
		}
	})
}

// R42. The lines 2 and 11500 share an epoch, and are too far apart to share a rebuild. No checkpoint follows line 12001.
func TestEachExhibitedLineHasTheTimeByWhichItExisted(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		dir, _ := s.enroll(t, "web")
		w := s.writer(t, dir)
		for first := uint64(1); first < 12000; first += 1000 {
			w.save(t, first, first+999)
		}
		time.Sleep(3 * time.Minute)
		w.save(t, 12001, 12001)
		check(t, w.close(patient(t)))
		time.Sleep(10 * time.Minute)

		var req rebuild.ExhibitRequest
		for _, seq := range []uint64{2, 11500, 12001} {
			req.Places = append(req.Places, rebuild.Place{Host: hostIn(dir).Host, Life: 1, Seq: seq})
		}
		for _, how := range []string{"edit", "drop", "invent", "truncate"} {
			v := s.newInvestigator(t).hearsFirst(accomplices, s.named(t, how, 0))
			began := time.Now().Truncate(time.Microsecond)
			_, shows, err := v.Exhibit(t.Context(), req)
			v.Close()
			check(t, err)
			for _, e := range shows.Entries {
				earliest, latest := e.Time, e.Time.Add(61*time.Second)
				if e.Seq == 12001 {
					earliest, latest = began, time.Now()
				}
				if e.IsChosen && (e.ExistedBy.Before(earliest) || e.ExistedBy.After(latest)) {
					t.Errorf("told %q, entry %d of %v existed by %v", how, e.Seq, e.Time, e.ExistedBy)
				}
			}
		}
	})
}

// A followed file brings at once all that was logged during a stop.
func TestALineOfABacklogDisclosesFewOthers(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		dir, _ := s.enroll(t, "web")
		w := s.writer(t, dir)
		for range 3000 {
			_, err := w.host.AppendAt(patient(t), []byte("a line"), "auth.log", []byte("somewhere"))
			check(t, err)
		}
		check(t, w.close(patient(t)))
		s.waitGreen(t, everyone)

		place := rebuild.Place{Host: hostIn(dir).Host, Life: 1, Seq: 2000}
		_, shows, err := s.investigator(t).Exhibit(t.Context(), rebuild.ExhibitRequest{Places: []rebuild.Place{place}})
		check(t, err)
		if shows.Extra() >= 64 {
			t.Errorf("one line discloses %d others", shows.Extra())
		}
	})
}
