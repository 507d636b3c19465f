//go:build integration

package store

import (
	"errors"
	"os"
	"testing"

	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

func TestTheObjectOfDamagedIndexesOutlastsTheirMend(t *testing.T) {
	t.Parallel()
	remote, dir := startS3(t), t.TempDir()
	s := open(t, dir, remote.options())
	m := history(t, s, newHost(0))
	must(t, s.moveSegments())
	indexes := s.path(s.view.Load().segments[0])
	must(t, errors.Join(s.Close(), os.Truncate(indexes, 0)))

	s = open(t, dir, remote.options())
	look(t, s)
	remote.state.Store(unreadable)
	if err := errors.Join(s.checkObjects(), s.settleObjects(), s.mergeSegments()); !errors.Is(err, ErrRemote) {
		t.Error("an object that cannot be read gives", err)
	}
	remote.state.Store(up)
	must(t, s.removeUnwanted())
	if !s.MayHoldMore() {
		t.Error("the store vouches for its streams before it has read the object")
	}
	must(t, errors.Join(s.checkObjects(), s.verifySegments(), s.verifyObjects(), s.settleObjects()))
	if s.MayHoldMore() {
		t.Error("the store still waits")
	}
	m.check(t, s)
}

func TestIndexesWithoutTheirEndKeepNoStoreWaitingForAMend(t *testing.T) {
	t.Parallel()
	remote := startS3(t)
	lastByte := func(size int) int { return size - 1 }
	for _, damage := range []string{"at-a-stop", "while-running", "object-too", "object-away"} {
		dir, options := t.TempDir(), remote.options()
		options.Remote.URL += "-" + damage
		s := open(t, dir, options)
		m := history(t, s, newHost(0))
		must(t, s.moveSegments())
		indexes, object := s.path(s.view.Load().segments[0]), remote.segments("server-" + damage)[0]
		flip(t, indexes, lastByte)
		switch damage {
		case "object-too":
			flip(t, object, lastByte)
		case "object-away":
			must(t, os.Rename(object, object+".away"))
		}
		if damage != "while-running" {
			must(t, s.Close())
			s = open(t, dir, options)
		}
		look(t, s)
		if must(t, errors.Join(s.checkObjects(), s.settleObjects())); s.MayHoldMore() {
			t.Errorf("%s: the store still waits", damage)
		}
		if damage == "object-away" {
			must(t, errors.Join(os.Rename(object+".away", object), s.checkObjects(), s.settleObjects()))
		}
		look(t, s)
		m.check(t, s)
	}
}

func TestAStoreMayHoldMoreUntilItHasListedItsBucketAndReadTheStrays(t *testing.T) {
	t.Parallel()
	remote := startS3(t)
	s := open(t, t.TempDir(), remote.options())
	m := history(t, s, newHost(0))
	settle(t, s)
	must(t, errors.Join(s.moveSegments(), s.Close()))

	s = open(t, t.TempDir(), remote.options())
	for _, state := range []int32{down, unreadable} {
		remote.state.Store(state)
		if err := errors.Join(s.checkObjects(), s.settleObjects()); !errors.Is(err, ErrRemote) || !s.MayHoldMore() {
			t.Errorf("in state %d the store may hold more: %t, after %v", state, s.MayHoldMore(), err)
		}
	}
	remote.state.Store(up)
	if must(t, errors.Join(s.checkObjects(), s.settleObjects())); s.MayHoldMore() {
		t.Error("the store still waits")
	}
	m.check(t, s)
}

// The mend of a remote segment waits for an hour. A server that vouched for nothing until then would count as out.
func TestAStartDoesNotWaitForTheMendOfAnObjectThatIsCutShort(t *testing.T) {
	t.Parallel()
	remote, dir := startS3(t), t.TempDir()
	s := open(t, dir, remote.options())
	m := history(t, s, newHost(0))
	must(t, s.moveSegments())
	object := remote.segments("server")[0]
	found, err := os.Stat(object)
	must(t, err)
	must(t, os.Truncate(object, found.Size()-100)) // which takes its trailer, and no block
	must(t, s.scrub(nil, s.unpaced()))
	must(t, s.Close())

	s = open(t, dir, remote.options())
	if !s.view.Load().segments[0].isBad(segment.UnknownMark) {
		t.Fatal("the damage is not known")
	}
	look(t, s)
	must(t, errors.Join(s.checkObjects(), s.verifyObjects(), s.settleObjects()))
	if s.MayHoldMore() {
		t.Error("the store waits, although its own indexes are whole")
	}
	m.check(t, s)
}
