//go:build integration

package store

import (
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/shardwitness/shardwitness/internal/durable"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// intercept has the proxy show each request to f first, which returns true if it has answered that.
func (s *s3) intercept(f func(http.ResponseWriter, *http.Request) bool) { s.first.Store(&f) }

func refusing(what func(*http.Request) bool) func(http.ResponseWriter, *http.Request) bool {
	return func(w http.ResponseWriter, r *http.Request) bool {
		if what(r) {
			w.Header().Set("X-Amz-Request-Id", "1")
			w.WriteHeader(http.StatusForbidden)
		}
		return what(r)
	}
}

func TestAWrongSettingShowsBeforeAnythingHasMoved(t *testing.T) {
	t.Parallel()
	remote := startS3(t)
	for name, spoil := range map[string]func(*Remote){
		"a missing bucket": func(r *Remote) { r.URL = strings.Replace(r.URL, "/logs/", "/lgos/", 1) },
		"an illegal name":  func(r *Remote) { r.URL = strings.Replace(r.URL, "/logs/", "/_/", 1) },
		"a wrong secret":   func(r *Remote) { r.SecretKey = "another" },
	} {
		o := remote.options()
		spoil(&o.Remote)
		o.manual = false
		s := open(t, t.TempDir(), o)
		eventually(t, name+" shows", s.RemoteFails)
	}

	s := open(t, t.TempDir(), remote.options())
	for name, isRefused := range map[string]func(*http.Request) bool{
		"get":          func(r *http.Request) bool { return r.Header.Get("Range") != "" },
		"list":         func(r *http.Request) bool { return r.URL.Query().Has("list-type") },
		"list uploads": func(r *http.Request) bool { return r.URL.Query().Has("uploads") },
		"delete":       func(r *http.Request) bool { return r.Method == http.MethodDelete },
	} {
		remote.intercept(refusing(isRefused))
		if err := s.probeRemote(); err == nil || !s.RemoteFails() {
			t.Errorf("without the right to %s, the probe gives %v", name, err)
		}
	}
	remote.first.Store(nil)
	if err := s.probeRemote(); err != nil || s.RemoteFails() || len(versionsIn(t, s)) > 0 {
		t.Errorf("with all rights the probe gives %v, and leaves %q", err, versionsIn(t, s))
	}
}

// versionsIn returns the key of each version in the bucket that has data.
func versionsIn(t *testing.T, s *Store) (keys []string) {
	t.Helper()
	for version := range s.bucket.client.Client.ListObjectsIter(t.Context(), s.bucket.name, minio.ListObjectsOptions{Recursive: true, WithVersions: true}) {
		must(t, version.Err)
		if !version.IsDeleteMarker {
			keys = append(keys, version.Key)
		}
	}
	return keys
}

func TestAnObjectThatCannotBeRemovedStopsNoMove(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	s := open(t, t.TempDir(), remote.options())
	history(t, s, h)
	must(t, s.moveSegments())

	remote.intercept(refusing(func(r *http.Request) bool { return r.Method == http.MethodDelete }))
	must(t, errors.Join(s.AddCuts(cutOf(h, 11, 89*day)), s.expire(), s.Append(h.epochs(1, 2))))
	settle(t, s)
	if err := s.moveSegments(); err == nil || !s.RemoteFails() || len(remote.segments("server")) != 11 {
		t.Errorf("there are %d objects, after %v", len(remote.segments("server")), err)
	}
	remote.first.Store(nil)
	if err := s.moveSegments(); err != nil || s.RemoteFails() || len(remote.segments("server")) != 10 {
		t.Errorf("there are %d objects, after %v", len(remote.segments("server")), err)
	}
}

// withLockedBucket returns options for a new bucket that keeps versions, and can lock them.
func withLockedBucket(t *testing.T, remote *s3) Options {
	o := remote.options()
	o.Remote.URL = strings.Replace(o.Remote.URL, "/logs/", "/locked/", 1)
	b, err := openBucket(o.Remote)
	must(t, err)
	must(t, b.client.MakeBucket(t.Context(), "locked", minio.MakeBucketOptions{ObjectLocking: true}))
	return o
}

func TestExpiryRemovesEveryVersionOnceItsLockHasEnded(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	// Amazon refuses an upload without a checksum under Object Lock.
	remote.intercept(refusing(func(r *http.Request) bool {
		return r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, segmentExt) && r.Header.Get("Content-Md5") == ""
	}))
	s := open(t, t.TempDir(), withLockedBucket(t, remote))
	m := history(t, s, h)
	must(t, errors.Join(s.probeRemote(), s.moveSegments()))
	if keys := versionsIn(t, s); len(keys) != 10 {
		t.Fatalf("the bucket has %q", keys)
	}

	oldest := s.bucket.key(s.view.Load().segments[0].object())
	info, err := s.bucket.client.StatObject(t.Context(), "locked", oldest, minio.StatObjectOptions{})
	must(t, err)
	lock := func(status minio.LegalHoldStatus) {
		must(t, s.bucket.client.PutObjectLegalHold(t.Context(), "locked", oldest, minio.PutObjectLegalHoldOptions{VersionID: info.VersionID, Status: &status}))
	}
	lock(minio.LegalHoldEnabled)

	must(t, errors.Join(s.AddCuts(cutOf(h, 31, 69*day)), s.expire()))
	for range 2 {
		if err := s.moveSegments(); !errors.Is(err, errVersionStays) || !s.RemoteFails() || len(versionsIn(t, s)) != 8 {
			t.Fatalf("with one of three locked, the bucket has %q after %v", versionsIn(t, s), err)
		}
	}
	lock(minio.LegalHoldDisabled)
	if err := s.moveSegments(); err != nil || s.RemoteFails() || len(versionsIn(t, s)) != 7 {
		t.Errorf("with none locked, the bucket has %q after %v", versionsIn(t, s), err)
	}
	wantCut(t, s, m, h.stream, 31)
}

func TestTheProbeTellsALockFromAMissingRightToRemoveVersions(t *testing.T) {
	t.Parallel()
	remote := startS3(t)
	s := open(t, t.TempDir(), withLockedBucket(t, remote))
	remote.intercept(refusing(func(r *http.Request) bool { return r.Method == http.MethodDelete && r.URL.Query().Has("versionId") }))
	if err := s.probeRemote(); err == nil || !strings.Contains(err.Error(), "s3:DeleteObjectVersion") || !s.RemoteFails() {
		t.Errorf("without that right, the probe gives %v", err)
	}

	s = open(t, t.TempDir(), withLockedBucket(t, startS3(t)))
	must(t, s.bucket.client.SetObjectLockConfig(t.Context(), "locked", new(minio.Compliance), new(uint(1)), new(minio.Days)))
	for range 2 {
		if err := s.probeRemote(); err != nil || s.RemoteFails() || len(versionsIn(t, s)) == 0 {
			t.Errorf("under a lock the probe gives %v, and leaves %q", err, versionsIn(t, s))
		}
	}
}

func TestWhatAnExpiryLeavesIsNotLockedAnew(t *testing.T) {
	t.Parallel()
	for _, disk := range []durable.FS{roomyDisk{durable.OS}, wellUsedDisk{durable.OS}} {
		remote, h := startS3(t), newHost(0)
		options := withLockedBucket(t, remote)
		options.FS = disk
		s := open(t, t.TempDir(), options)
		must(t, s.bucket.client.SetObjectLockConfig(t.Context(), "locked", new(minio.Compliance), new(uint(80)), new(minio.Days)))
		m := history(t, s, h)
		must(t, errors.Join(s.probeRemote(), s.moveSegments()))
		uploaded := versionsIn(t, s)
		for _, firstKept := range []uint32{5, 12} {
			must(t, errors.Join(s.AddCuts(cutOf(h, firstKept, time.Duration(101-firstKept)*day)), s.expire(), s.moveSegments()))
			wantCut(t, s, m, h.stream, firstKept)
		}
		if keys := versionsIn(t, s); !slices.Equal(keys, uploaded) || len(keys) != 11 {
			t.Errorf("the bucket had %d objects, and has %d", len(uploaded), len(keys))
		}
	}
}

// A smallDisk has a quarter of its room left, and one segment is more than a 32nd of it.
type smallDisk struct{ durable.FS }

func (smallDisk) Space(string) (free, total int64, err error) { return 1 << 20, 4 << 20, nil }

// R27 holds hosts back once under a quarter is free.
func TestMuchThatAnExpiryLeavesMovesFromAFillingDiskAlthoughItIsLockedAnew(t *testing.T) {
	t.Parallel()
	options, h := withLockedBucket(t, startS3(t)), newHost(0)
	options.FS = smallDisk{durable.OS}
	s := open(t, t.TempDir(), options)
	must(t, s.bucket.client.SetObjectLockConfig(t.Context(), "locked", new(minio.Compliance), new(uint(80)), new(minio.Days)))
	must(t, s.Append(aged(100*day, h.epochs(4, 100))))
	settle(t, s)
	must(t, errors.Join(s.AddCuts(cutOf(h, 2, 90*day)), s.expire(), s.probeRemote(), s.moveSegments()))
	if stats := s.Stats(); stats.RemoteBytes < 4<<20/keptFromLocks {
		t.Errorf("%+v", stats)
	}
}

func TestALockIsAFaultOnlyIfItKeepsWhatHasExpired(t *testing.T) {
	t.Parallel()
	remote, h, dir := startS3(t), newHost(0), t.TempDir()
	options := withLockedBucket(t, remote)
	s := open(t, dir, options)
	must(t, s.bucket.client.SetObjectLockConfig(t.Context(), "locked", new(minio.Compliance), new(uint(80)), new(minio.Days)))
	history(t, s, h)
	must(t, s.probeRemote())
	remote.state.Store(spoiling)
	if err := s.moveSegments(); !errors.Is(err, ErrRemote) {
		t.Fatal("an object that does not read back gives", err)
	}
	remote.state.Store(up)
	if err := s.moveSegments(); err != nil || s.RemoteFails() {
		t.Errorf("the locked object of a failed move gives %v, and a fault: %t", err, s.RemoteFails())
	}

	must(t, errors.Join(s.AddCuts(cutOf(h, 11, 90*day)), s.expire()))
	if err := s.moveSegments(); err != nil || !s.RemoteFails() {
		t.Errorf("a locked object that has expired gives %v, and a fault: %t", err, s.RemoteFails())
	}
	must(t, s.Close())
	s = open(t, dir, options)
	must(t, errors.Join(s.probeRemote(), s.importer.revealHiddenStrays(), s.checkObjects(), s.verifySegments(), s.verifyObjects(), s.settleObjects()))
	if err := s.moveSegments(); err != nil || !s.RemoteFails() {
		t.Errorf("after a restart it gives %v, and a fault: %t", err, s.RemoteFails())
	}
}

// A store that finds the bucket in the host's name takes a listing for the read of a missing object.
func TestNothingMovesToWhereItCannotBeListed(t *testing.T) {
	t.Parallel()
	remote := startS3(t)
	s := open(t, t.TempDir(), remote.options())
	history(t, s, newHost(0))
	for _, c := range []struct {
		status int
		answer string
	}{
		{http.StatusNotFound, "<Error><Code>NoSuchKey</Code></Error>"},
		{http.StatusOK, "<ListBucketResult></ListBucketResult>"},
	} {
		remote.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			isListing := r.URL.Query().Has("list-type")
			if isListing {
				w.WriteHeader(c.status)
				fmt.Fprint(w, c.answer)
			}
			return isListing
		})
		if err := s.probeRemote(); err == nil || !strings.Contains(err.Error(), "https://HOST/BUCKET/PREFIX") {
			t.Errorf("after %s the probe gives %v", c.answer, err)
		}
		if must(t, s.moveOnceProbed()); len(remote.segments("server")) > 0 {
			t.Fatal("segments have moved")
		}
	}
	remote.first.Store(nil)
	if must(t, errors.Join(s.probeRemote(), s.moveOnceProbed())); len(remote.segments("server")) == 0 {
		t.Error("nothing moves after the probe has passed")
	}
}

// The store takes the removal, which only hides the object, and fails whatever would show its versions.
func TestABadMinuteLeavesNoVersionBehindUnseen(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	s := open(t, t.TempDir(), withLockedBucket(t, remote))
	history(t, s, h)
	must(t, errors.Join(s.moveSegments(), s.AddCuts(cutOf(h, 11, 89*day)), s.expire()))

	remote.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		fails := r.Method == http.MethodHead || r.URL.Query().Has("versions")
		if fails {
			w.Header().Set("X-Amz-Request-Id", "1")
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return fails
	})
	if err := s.moveSegments(); err == nil {
		t.Error("the removal passes for done")
	}
	remote.first.Store(nil)
	must(t, s.moveSegments())
	if keys := versionsIn(t, s); len(keys) != 9 {
		t.Errorf("the bucket has %q", keys)
	}
}

// appendSegment leaves one segment of about so many MiB.
func appendSegment(t testing.TB, s *Store, h *host, mebibytes int) model {
	m := model{}
	for range mebibytes / 4 {
		records := h.epochs(1, 0)
		for range 16 {
			records = append(records, h.share(4096))
		}
		must(t, s.Append(records))
		m.add(records...)
	}
	settle(t, s)
	return m
}

func TestTheBytesOfAMoveGoSideBySide(t *testing.T) {
	t.Parallel()
	remote := startS3(t)
	s := open(t, t.TempDir(), remote.options())
	m := appendSegment(t, s, newHost(0), 20)

	// A request for the first part is kept waiting until one for another has come.
	var puts, gets atomic.Int32
	remote.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		count := &gets
		if r.URL.Query().Has("partNumber") {
			count = &puts
		} else if r.Header.Get("Range") == "" {
			return false
		}
		count.Add(1)
		for end := time.Now().Add(20 * time.Second); count.Load() < 2; time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Errorf("%s %s has gone alone", r.Method, r.URL)
				break
			}
		}
		return false
	})
	must(t, s.moveSegments())
	if puts.Load() < 2 || gets.Load() < 2 {
		t.Errorf("it took %d parts and %d reads", puts.Load(), gets.Load())
	}
	m.check(t, s)
}

var (
	benchS3    = flag.String("s3", "", "the address of an S3 server for BenchmarkMove, with the keys of startS3; by default it starts one")
	benchMoves = flag.Int("moves", 4, "Remote.Moves in BenchmarkMove")
)

// BenchmarkMove is for a store that takes 30 ms to answer, and carries 90 MB/s on each connection. Run it with -benchtime 1x.
func BenchmarkMove(b *testing.B) {
	var remote *s3
	if *benchS3 == "" {
		remote = startS3(b)
	} else {
		remote = proxyTo(b, *benchS3)
	}
	remote.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		bytes := max(r.ContentLength, 0)
		var first, last int64
		if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last); err == nil {
			bytes = last - first + 1
		}
		time.Sleep(30*time.Millisecond + time.Duration(bytes)*time.Second/90e6)
		return false
	})
	remote.remote.Moves = *benchMoves
	s, h := open(b, b.TempDir(), remote.options()), newHost(0)
	for b.Loop() {
		b.StopTimer()
		for range 4 {
			appendSegment(b, s, h, 256)
		}
		b.SetBytes(s.Stats().FreshBytes)
		b.StartTimer()
		must(b, s.moveSegments())
	}
	began := time.Now()
	must(b, s.scrub(nil, s.unpaced()))
	b.ReportMetric(float64(s.Stats().RemoteBytes)/1e6/time.Since(began).Seconds(), "scrub-MB/s")
	if s.Losses() > 0 {
		b.Error(s.TakeLosses())
	}
}

func TestSeveralSegmentsMoveAtOnceAndAFailureCostsNone(t *testing.T) {
	t.Parallel()
	remote := startS3(t)
	remote.remote.Moves = 4
	s := open(t, t.TempDir(), remote.options())
	m := history(t, s, newHost(0))
	settle(t, s)
	var puts atomic.Int32
	fourBegun := make(chan struct{})
	remote.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut {
			return false
		}
		if puts.Add(1) == 4 {
			close(fourBegun)
			w.WriteHeader(http.StatusForbidden)
			return true
		}
		select {
		case <-fourBegun:
		case <-t.Context().Done():
		}
		return false
	})
	if err := s.moveSegments(); !errors.Is(err, ErrRemote) || len(remote.segments("server")) < 3 {
		t.Fatalf("%d have moved (%v)", len(remote.segments("server")), err)
	}
	must(t, s.moveSegments())
	m.check(t, s)
	if got, want := len(remote.segments("server")), len(s.view.Load().segments); got != want || s.Losses() > 0 {
		t.Errorf("%d objects for %d segments: %v", got, want, s.TakeLosses())
	}
}

// The size of such a segment's own file is only that of its indexes.
func TestAllOfASegmentFromADiskIsReadBack(t *testing.T) {
	t.Parallel()
	r, remote := newRack(t), startS3(t)
	r.write(1)
	r.options.Remote = remote.remote
	r.restart()
	r.tend()
	var spoil sync.Once
	remote.intercept(func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Header.Get("Range") != "" {
			spoil.Do(func() { flip(t, remote.segments("server")[0], middle) })
		}
		return false
	})
	if err := r.store.moveSegments(); !errors.Is(err, ErrRemote) {
		t.Errorf("a copy that is wrong in the middle gives %v", err)
	}
	r.model.check(t, r.store)
}

func TestTheBucketIsScrubbedAtItsOwnRate(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	const rate = 1 << 20
	remote.remote.ScrubRate = rate
	s := open(t, t.TempDir(), remote.options())
	must(t, s.Append(append(h.epochs(1, 0), h.share(4096))))
	settle(t, s)
	must(t, s.moveSegments())
	flip(t, remote.segments("server")[0], middle)
	if must(t, s.scrub(nil, s.unpaced())); s.Losses() > 0 {
		t.Fatal("the scrub of the data folder reads the bucket too")
	}
	began := time.Now()
	must(t, s.scrubBucket())
	if took := time.Since(began); s.Losses() == 0 || took < (256<<10)*time.Second/rate {
		t.Errorf("it has found %d losses in %s", s.Losses(), took)
	}
}

func TestTheRegionIsThatOfTheAddress(t *testing.T) {
	for remote, want := range map[Remote]string{
		{URL: "https://s3.eu-central-1.amazonaws.com/logs"}:                       "eu-central-1",
		{URL: "https://s3.eu-central-1.amazonaws.com/logs", Region: "eu-north-1"}: "eu-north-1",
		{URL: "https://s3.example.org/logs"}:                                      "us-east-1",
	} {
		u, err := url.Parse(remote.URL)
		must(t, err)
		if got := regionOf(remote, u); got != want {
			t.Errorf("%+v is in %s", remote, got)
		}
	}
}

func TestASegmentThatMovesAfterAPurgeIsFreedInTheBucket(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	s := open(t, t.TempDir(), remote.options())
	history(t, s, h)
	s.SetPolicy(purging(h.stream, 1))
	must(t, errors.Join(s.freePurged(), s.moveSegments()))
	must(t, errors.Join(s.freePurged(), s.moveSegments()))
	if left := remote.segments("server"); len(left) > 0 {
		t.Errorf("the bucket still has %d objects", len(left))
	}
}

// Markers hide the two oldest objects, of which only the first has expired.
func TestANewDataFolderSettlesTheObjectsThatAreOnlyHidden(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	options := withLockedBucket(t, remote)
	s := open(t, t.TempDir(), options)
	m := history(t, s, h)
	must(t, s.moveSegments())
	expired, wanted := s.bucket.key(s.view.Load().segments[0].object()), s.bucket.key(s.view.Load().segments[1].object())
	for _, key := range []string{expired, wanted} {
		must(t, s.bucket.client.RemoveObject(t.Context(), s.bucket.name, key, minio.RemoveObjectOptions{}))
	}
	must(t, s.Close())

	s = open(t, t.TempDir(), options)
	must(t, s.AddCuts(cutOf(h, 11, 89*day)))
	must(t, errors.Join(s.importer.revealHiddenStrays(), s.checkObjects(), s.settleObjects(), s.expire(), s.moveSegments()))
	if keys := versionsIn(t, s); len(keys) != 9 || slices.Contains(keys, expired) {
		t.Errorf("the bucket has %q", keys)
	}
	m.checkRange(t, s, h.stream, chain.Range{First: 11, Last: h.epoch})
}
