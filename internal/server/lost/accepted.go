package lost

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

// Both files are in the data folder, and have one hole on each line. The server writes the first. An
// operator who has given up on those entries appends it to the second.
const (
	lostFile     = "lost-entries"
	acceptedFile = "accepted-losses"
)

func (s *Search) withoutAccepted(holes []Hole) []Hole {
	if len(holes) == 0 {
		return nil
	}
	return slices.DeleteFunc(holes, s.readAccepted().covers)
}

// acceptedHoles has the numbers that are accepted, by the name of their stream.
type acceptedHoles map[string][]Hole

func (a acceptedHoles) covers(hole Hole) bool {
	return slices.ContainsFunc(a[hole.Stream.String()], func(accepted Hole) bool { return accepted.covers(hole) })
}

// readAccepted accepts nothing by a line that it cannot read.
func (s *Search) readAccepted() acceptedHoles {
	text, err := durable.ReadFile(s.config.FS, filepath.Join(s.config.Data, acceptedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	accepted, badLine := parseAccepted(string(text))
	if err := errors.Join(err, badLine); err != nil {
		s.complaints.Do(func() { s.config.Logger.Warn("cannot read all of "+acceptedFile, "error", err) })
	}
	return accepted
}

// dropSpentAcceptances takes out the lines whose entries are held again, so that a second loss of them shows.
func (s *Search) dropSpentAcceptances() {
	began := time.Now()
	if began.Before(s.nextSpentAt) {
		return
	}
	defer func() { s.nextSpentAt = time.Now().Add(awaitedRestFactor * time.Since(began)) }()

	name := filepath.Join(s.config.Data, acceptedFile)
	text, err := durable.ReadFile(s.config.FS, name)
	if err != nil || len(text) == 0 {
		return // most servers never have one
	}
	streams := map[string]chain.Stream{}
	for _, stream := range s.config.Store.Streams("") {
		streams[stream.String()] = stream
	}
	isSpent := func(line string) bool {
		accepted, err := parseAccepted(line)
		for life, holes := range accepted {
			stream, isKnown := streams[life]
			if !isKnown || slices.ContainsFunc(holes, func(h Hole) bool { return !s.isFilled(stream, h) || s.coversAwaited(stream, h) }) {
				return false
			}
		}
		return err == nil && len(accepted) > 0
	}
	kept := strings.Join(slices.DeleteFunc(slices.Collect(strings.Lines(string(text))), isSpent), "")
	if len(kept) == len(text) {
		return
	}
	if err := durable.WriteFile(s.config.FS, name, []byte(kept)); err != nil {
		s.complaints.Do(func() { s.config.Logger.Warn("cannot write "+acceptedFile, "error", err) })
	}
}

// coversAwaited reports whether an acceptance is still needed, as for an epoch without entries. After a failure it says so.
func (s *Search) coversAwaited(stream chain.Stream, accepted Hole) (covers bool) {
	s.config.PayForLookUp(stream)
	err := s.config.Store.EachAwaited(stream, chain.Everything, func(awaited *store.Awaited) error {
		covers = covers || accepted.covers(holeOf(stream, awaited))
		return nil
	})
	return covers || err != nil
}

// isFilled reports whether one unbroken stretch of a stream has all the entries of a hole.
func (s *Search) isFilled(stream chain.Stream, hole Hole) bool {
	stretches, _ := s.config.Store.Stretches(stream) // after a failure, the next pass tries again
	spanOf := func(epoch uint32) (span *chain.Span) {
		s.config.PayForLookUp(stream)
		_ = s.config.Store.Outlines(stream, chain.Only(epoch), func(o chain.Outline) error {
			span = new(o.Spans[0])
			return nil
		})
		return span
	}
	return slices.ContainsFunc(stretches, func(stretch chain.Stretch) bool {
		if !stretch.Whole {
			return false
		}
		first, last := spanOf(stretch.Epochs.First), spanOf(stretch.Epochs.Last)
		return first != nil && last != nil && first.FirstSeq <= hole.First && hole.Last < last.NextSeq
	})
}

func parseAccepted(text string) (accepted acceptedHoles, err error) {
	accepted = acceptedHoles{}
	for line := range strings.FieldsSeq(strings.TrimPrefix(text, "\ufeff")) {
		colon := strings.LastIndex(line, ":")
		hole, scanErr := parseNumbers(line[colon+1:])
		if colon < 0 || scanErr != nil {
			err = fmt.Errorf("%.80q is not of the form HOST/LIFE:FIRST-LAST", line)
			continue
		}
		accepted[line[:colon]] = append(accepted[line[:colon]], hole)
	}
	return accepted, err
}

func parseNumbers(text string) (hole Hole, err error) {
	if strings.HasSuffix(text, "-end") {
		hole.Last = toTheEnd
		_, err = fmt.Sscanf(text, "%d-end", &hole.First)
	} else {
		_, err = fmt.Sscanf(text, "%d-%d", &hole.First, &hole.Last)
	}
	return hole, err
}

// list brings the operator's file up to date. After a failure, the next pass tries again.
func (s *Search) list(lost []Hole) {
	holes := slices.Concat(lost, s.awaited)
	if s.hasListed && slices.Equal(holes, s.listed) {
		return
	}
	name := filepath.Join(s.config.Data, lostFile)
	var text []byte
	for _, hole := range holes {
		text = fmt.Appendln(text, hole)
	}
	found, _ := durable.ReadFile(s.config.FS, name) // most servers never have one
	if !slices.Equal(found, text) {
		if err := durable.WriteFile(s.config.FS, name, text); err != nil {
			s.complaints.Do(func() { s.config.Logger.Warn("cannot write "+lostFile, "error", err) })
			return
		}
	}
	if len(lost) > 0 {
		s.config.Logger.Error("saved entries are missing, and fewer than four peers have them", "runs", len(lost), "first", lost[0].String(), "list", name)
	}
	s.listed, s.hasListed = holes, true
}
