//go:build integration

package store

import (
	"errors"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func TestTheStoreDoesNotVouchForAnObjectThatIsListedAndNotGivenOut(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	s := open(t, t.TempDir(), remote.options())
	m := history(t, s, h)
	must(t, errors.Join(s.moveSegments(), s.verifySegments(), s.checkObjects()))
	object := s.view.Load().segments[5].object()

	all := func(r *http.Request) bool { return path.Base(r.URL.Path) == object }
	allButTheFirstByte := func(r *http.Request) bool { return all(r) && r.Header.Get("Range") != "bytes=0-0" }
	failToRead := func() {
		t.Helper()
		err := s.Read(h.stream, chain.Everything, chain.Everything, true, func(Block) error { return nil })
		if !errors.Is(err, ErrRemote) {
			t.Fatalf("the read gave %v", err)
		}
	}
	wantVouching := func(want bool, when string) {
		t.Helper()
		for range 2 {
			err := s.checkObjects()
			if vouches := s.Unverified() == 0; vouches != want {
				t.Errorf("%s, %d bytes are unverified (%v)", when, s.Unverified(), err)
			}
		}
	}

	remote.refuses.Store(&all)
	wantVouching(false, "with an object that nobody has asked for")
	remote.refuses.Store(nil)
	wantVouching(true, "once it is given out again")

	remote.refuses.Store(&allButTheFirstByte)
	failToRead()
	wantVouching(false, "after a reader has failed")
	remote.refuses.Store(nil)
	wantVouching(true, "once that read succeeds")

	remote.refuses.Store(&allButTheFirstByte)
	must(t, s.scrub(nil, s.unpaced()))
	wantVouching(false, "after the scrub has failed")
	remote.refuses.Store(nil)
	wantVouching(true, "once the scrub's read succeeds")

	remote.refuses.Store(&all)
	failToRead()
	remote.refuses.Store(nil)
	if s.Unverified() > 0 {
		t.Error("a single failure has taken the server out of the margin")
	}
	wantVouching(true, "after a failure that has passed")
	if m.check(t, s); s.Losses() > 0 {
		t.Errorf("something was taken for lost: %v", s.TakeLosses())
	}

	// The runbook has the operator delete an object that will never be given out.
	remote.refuses.Store(&all)
	failToRead()
	must(t, os.Remove(filepath.Join(remote.objects, "server", object)))
	wantVouching(true, "once the object is deleted")
	if held := tellsTheTruth(t, s, m); len(held) == len(m) {
		t.Error("the deleted object is not left to repair")
	}
}
