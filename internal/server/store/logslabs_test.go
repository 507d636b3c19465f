package store

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func TestAReaderSeesNothingOfTheLogThatHasTakenOverAnIndex(t *testing.T) {
	t.Parallel()
	s, m := open(t, "/store", Options{FS: faultfs.New(), manual: true}), model{}
	write := func(h *host, shares int) {
		records := h.epochs(1, shares)
		must(t, s.Append(records))
		m.add(records...)
		s.catchUp()
	}
	early, late := newHost(0), newHost(2)
	write(early, 2)
	staleView, first := s.view.Load(), s.writer.file.log.latest[1]
	parts, _, err := s.parts(early.stream, chain.Everything, chaptersStep)
	must(t, err)
	pieces, err := s.untidyPieces(early.stream, parts, chain.Everything)
	must(t, err)
	extents := slices.Clone(pieces[1].Extents)

	settle(t, s)
	write(late, 1)
	must(t, s.turn())
	write(late, 9)
	if s.writer.file.log.latest[2] != first {
		t.Fatal("the later log has memory of its own")
	}
	if !reflect.DeepEqual(pieces[1].Extents, extents) {
		t.Error("a piece that a reader holds has changed")
	}
	if _, err := s.untidyPieces(early.stream, parts, chain.Everything); !errors.Is(err, errRetired) {
		t.Errorf("a reader with the old parts is not told to look again: %v", err)
	}
	if err := addLog(new(chain.Holdings), staleView.logs[0], s.streams.find(early.stream), chain.Everything); !errors.Is(err, errRetired) {
		t.Errorf("a reader with the old view is not told to look again: %v", err)
	}
	m.check(t, s)
}
