//go:build integration

package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/minio/minio-go/v7"
)

func TestMendingAnOverwrittenObjectUsesItsSoundVersion(t *testing.T) {
	t.Parallel()
	s := open(t, t.TempDir(), withLockedBucket(t, startS3(t)))
	m := history(t, s, newHost(0))
	must(t, s.moveSegments())
	f := s.view.Load().segments[0]
	for range 2 {
		must(t, s.bucket.put(t.Context(), f.object(), bytes.NewReader(make([]byte, f.RemoteSize)), f.RemoteSize))
	}
	must(t, errors.Join(s.scrubSegment(f, s.unpaced()), s.mergeSegments()))
	for range 5 {
		must(t, errors.Join(s.removeUnwanted(), s.checkObjects(), s.settleObjects()))
	}
	m.check(t, s)
	if slices.Contains(versionsIn(t, s), s.bucket.key(f.object())) {
		t.Error("a version of it stays, where expiry would not reach it")
	}
}

func TestAVersionBehindAMarkerIsUsedAndRemoved(t *testing.T) {
	t.Parallel()
	remote := startS3(t)
	s := open(t, t.TempDir(), withLockedBucket(t, remote))
	m := history(t, s, newHost(0))
	must(t, s.moveSegments())
	f := s.view.Load().segments[0]
	key := s.bucket.key(f.object())
	must(t, s.bucket.client.RemoveObject(t.Context(), s.bucket.name, key, minio.RemoveObjectOptions{}))
	must(t, s.bucket.put(t.Context(), f.object(), bytes.NewReader(make([]byte, f.RemoteSize)), f.RemoteSize))
	// Unlike others, this S3 server takes what is put over a marker for a marker too.
	must(t, os.RemoveAll(filepath.Join(remote.attributes, s.bucket.name, key, "meta", "delete-marker")))
	must(t, errors.Join(s.scrubSegment(f, s.unpaced()), s.mergeSegments()))
	for range 5 {
		must(t, errors.Join(s.removeUnwanted(), s.checkObjects(), s.settleObjects()))
	}
	m.check(t, s)
	if slices.Contains(versionsIn(t, s), key) {
		t.Error("a version of it stays, where no purge would reach it")
	}
}
