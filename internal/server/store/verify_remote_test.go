//go:build integration

package store

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func TestAnObjectThatTheStoreHasNotReadIsReadBeforeItCounts(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"copied", "overwritten", "without a catalogue"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			remote, dir := startS3(t), t.TempDir()
			options := remote.options()
			s := open(t, dir, options)
			m := history(t, s, newHost(0))
			must(t, errors.Join(s.moveSegments(), s.Close()))

			if how == "copied" {
				options.Remote.URL += "-copy"
			}
			if how == "without a catalogue" {
				must(t, os.RemoveAll(filepath.Join(dir, catalogueDir)))
			}
			to, err := openBucket(options.Remote)
			must(t, err)
			for i, name := range remote.segments("server") {
				object, err := os.ReadFile(name)
				must(t, err)
				if i == 5 {
					clear(object[len(object)/4 : len(object)/2])
				}
				must(t, to.put(t.Context(), filepath.Base(name), bytes.NewReader(object), int64(len(object))))
			}

			for start := range 2 {
				must(t, s.Close())
				s = open(t, dir, options)
				must(t, errors.Join(s.verifySegments(), s.checkObjects()))
				if s.Unverified() == 0 {
					t.Fatalf("at start %d the store vouches for objects that it has not read", start)
				}
			}
			must(t, s.verifyObjects())
			if held := tellsTheTruth(t, s, m); s.Unverified() > 0 || len(held) == len(m) {
				t.Errorf("after the reading, %d bytes are unverified, and it holds %d of %d", s.Unverified(), len(held), len(m))
			}
		})
	}
}

func TestARestartReadsNoObjectAgain(t *testing.T) {
	t.Parallel()
	remote, dir := startS3(t), t.TempDir()
	s := open(t, dir, remote.options())
	history(t, s, newHost(0))
	must(t, s.moveSegments())
	ofOlderRelease := s.view.Load().segments[3]
	s.vouchFor(ofOlderRelease, &ofOlderRelease.ofObject, notRecorded)
	must(t, s.Close())

	s = open(t, dir, remote.options())
	must(t, errors.Join(s.verifySegments(), s.checkObjects()))
	if s.Unverified() > 0 {
		t.Errorf("%d bytes are unverified", s.Unverified())
	}
}

func TestTheDoubtAboutAnObjectThatIsNotGivenOutOutlivesARestart(t *testing.T) {
	t.Parallel()
	remote, dir, h := startS3(t), t.TempDir(), newHost(0)
	s := open(t, dir, remote.options())
	history(t, s, h)
	must(t, s.moveSegments())
	object := s.view.Load().segments[5].object()
	remote.refuses.Store(new(func(r *http.Request) bool {
		return path.Base(r.URL.Path) == object && r.Header.Get("Range") != "bytes=0-0"
	}))
	readErr := s.Read(h.stream, chain.Everything, chain.Everything, true, func(Block) error { return nil })
	if s.checkObjects() == nil {
		t.Fatalf("the check has passed after a read that gave %v", readErr)
	}
	must(t, s.Close())

	s = open(t, dir, remote.options())
	err := errors.Join(s.verifySegments(), s.checkObjects(), s.verifyObjects())
	if s.Unverified() == 0 {
		t.Errorf("after a restart the store vouches for the object again (%v)", err)
	}
	remote.refuses.Store(nil)
	must(t, errors.Join(s.checkObjects(), s.verifyObjects()))
	if s.Unverified() > 0 {
		t.Errorf("%d bytes are unverified although all is given out", s.Unverified())
	}
}
