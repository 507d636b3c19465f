//go:build integration

package store

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// The ways in which the way to the S3 server can be.
const (
	up = iota
	down
	silent
	spoiling
	unreadable // it lists objects, and refuses to give them out
	distant    // each read takes 30 ms longer
	unrouted   // the proxy answers everything with its own 404 page
	parked     // the proxy answers everything with a web page
)

// An s3 is a real S3 server, versitygw, behind a proxy that can misbehave.
type s3 struct {
	attributes string // the folder in which the server keeps those of all objects

	remote  Remote
	objects string // the folder in which the server keeps the bucket
	state   atomic.Int32
	refuses atomic.Pointer[func(*http.Request) bool]                      // if set, it picks reads to refuse, in any state
	first   atomic.Pointer[func(http.ResponseWriter, *http.Request) bool] // see intercept
}

func startS3(t testing.TB) *s3 {
	program := labtest.S3Server(t)
	address, root, attributes := labtest.FreeAddress(t), t.TempDir(), t.TempDir()
	server := exec.Command(program, "--access", "tester", "--secret", "not-a-secret", "--port", address, "--quiet",
		"posix", "--sidecar", attributes, "--versioning-dir", t.TempDir(), root)
	server.Stderr, server.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, server.Start())
	t.Cleanup(func() { server.Process.Kill(); server.Wait() })

	s := proxyTo(t, address)
	s.objects, s.attributes = filepath.Join(root, "logs"), attributes
	return s
}

// proxyTo makes a bucket on the S3 server at an address.
func proxyTo(t testing.TB, address string) *s3 {
	s := new(s3)
	proxy := httptest.NewServer(s.proxy(address))
	t.Cleanup(proxy.Close)
	s.remote = Remote{URL: proxy.URL + "/logs/server", AccessKey: "tester", SecretKey: "not-a-secret", After: -time.Hour}
	b, err := openBucket(s.remote)
	must(t, err)
	eventually(t, "the S3 server answers", func() bool { return b.client.MakeBucket(t.Context(), "logs", minio.MakeBucketOptions{}) == nil })
	return s
}

type spoiler struct{ http.ResponseWriter }

func (w spoiler) Write(b []byte) (int, error) {
	b = slices.Clone(b)
	b[len(b)/2] ^= 1
	return w.ResponseWriter.Write(b)
}

func (s *s3) proxy(address string) http.HandlerFunc {
	next := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	next.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	return func(w http.ResponseWriter, r *http.Request) {
		if first := s.first.Load(); first != nil && (*first)(w, r) {
			return
		}
		if refuses := s.refuses.Load(); refuses != nil && r.Header.Get("Range") != "" && (*refuses)(r) {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		switch state := s.state.Load(); {
		case state == down:
			panic(http.ErrAbortHandler)
		case state == unrouted:
			http.NotFound(w, r)
		case state == parked:
			http.ServeContent(w, r, "index.html", time.Now(), strings.NewReader("<html><body>Back soon</body></html>"))
		case state == silent && r.Method == http.MethodGet:
			<-r.Context().Done()
		case state == unreadable && r.Header.Get("Range") != "":
			w.WriteHeader(http.StatusForbidden)
		case state == spoiling && r.Header.Get("Range") != "":
			next.ServeHTTP(spoiler{w}, r)
		case state == distant:
			time.Sleep(30 * time.Millisecond)
			next.ServeHTTP(w, r)
		default:
			next.ServeHTTP(w, r)
		}
	}
}

// segments returns the paths of the objects under a prefix.
func (s *s3) segments(prefix string) []string {
	paths, _ := filepath.Glob(filepath.Join(s.objects, prefix, "*"+segmentExt))
	return paths
}

func (s *s3) options() Options {
	o := clockAt(at(today))
	o.Remote = s.remote
	return o
}

func TestSegmentsMoveAreReadAndExpire(t *testing.T) {
	t.Parallel()
	remote, dir, h := startS3(t), t.TempDir(), newHost(0)
	s := open(t, dir, remote.options())
	m := history(t, s, h)
	large := h.epochs(1, 0) // an upload in several parts
	for range 80 {
		large = append(large, h.share(4096))
	}
	must(t, s.Append(large))
	m.add(large...)
	settle(t, s)
	must(t, s.moveSegments())
	if _, local := filesIn(t, filepath.Join(dir, segmentDir)); len(remote.segments("server")) != 11 || local > s.Stats().RemoteBytes/100 {
		t.Fatalf("%d bytes are still local: %+v", local, s.Stats())
	}
	m.check(t, s)
	must(t, s.scrub(nil, s.unpaced()))

	must(t, s.AddCuts(cutOf(h, 11, 89*day)))
	must(t, errors.Join(s.expire(), s.moveSegments()))
	wantCut(t, s, m, h.stream, 11)
	if n := len(remote.segments("server")); n != 10 || s.Losses() > 0 {
		t.Fatalf("%d objects; %v", n, s.TakeLosses())
	}
	must(t, s.Close())
	if _, err := Open(dir, Options{}); err == nil || !strings.Contains(err.Error(), "--remote") {
		t.Fatal("opened without its remote store:", err)
	}
}

func TestAProxysPageIsAnOutageAndNoLoss(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	s := open(t, t.TempDir(), remote.options())
	m := history(t, s, h)
	settle(t, s)
	must(t, s.moveSegments())

	for _, state := range []int32{unrouted, parked} {
		remote.state.Store(state)
		if err := s.checkObjects(); !errors.Is(err, ErrRemote) {
			t.Errorf("in state %d the check gives %v", state, err)
		}
		must(t, s.scrub(nil, s.unpaced()))
		if s.Losses() > 0 || s.Stats().Damaged > 0 {
			t.Fatalf("state %d passes for a loss: %v", state, s.TakeLosses())
		}
	}
	remote.state.Store(up)
	must(t, s.checkObjects())
	m.check(t, s)
}

// moveFirstEpochs has the first epoch of some lives in the remote store, and the second on the disk.
func moveFirstEpochs(t testing.TB, remote *s3, lives int) (s *Store, first, second []EpochName) {
	s = open(t, t.TempDir(), remote.options())
	var early, late []Record
	for i := range lives {
		h := newHost(i)
		early, late = append(early, h.epochs(1, 1)...), append(late, h.epochs(1, 1)...)
		first, second = append(first, EpochName{h.stream, 1}), append(second, EpochName{h.stream, 2})
	}
	must(t, s.Append(early))
	settle(t, s)
	must(t, s.moveSegments())
	if s.Stats().RemoteBytes == 0 {
		t.Fatal("nothing has moved")
	}
	must(t, s.Append(late))
	return s, first, second
}

func TestCheckpointsComeInTheOrderAskedFromWhereverTheyLie(t *testing.T) {
	t.Parallel()
	remote := startS3(t)
	s, first, second := moveFirstEpochs(t, remote, 2*remoteCheckpointsAtOnce)
	absent := EpochName{first[0].Stream, 3}
	asked := slices.Concat(first, []EpochName{absent}, second)

	remote.state.Store(unreadable)
	if _, err := s.Checkpoints(asked); !errors.Is(err, ErrRemote) {
		t.Fatal("with a remote store that refuses:", err)
	}
	remote.state.Store(up)
	found, err := s.Checkpoints(asked)
	must(t, err)
	for i, c := range found {
		isRight := c == nil && asked[i] == absent || c != nil && asked[i] == EpochName{c.Stream(), c.Epoch}
		if !isRight {
			t.Fatalf("for %v it gives %+v", asked[i], c)
		}
	}
}

// BenchmarkRemoteCheckpoints asks as the operator does: three questions at once, of 64 lives each.
func BenchmarkRemoteCheckpoints(b *testing.B) {
	remote := startS3(b)
	s, first, _ := moveFirstEpochs(b, remote, 40_000)
	remote.state.Store(distant)
	for b.Loop() {
		var questions errgroup.Group
		questions.SetLimit(3)
		for some := range slices.Chunk(first, 64) {
			questions.Go(func() error {
				_, err := s.Checkpoints(some)
				return err
			})
		}
		must(b, questions.Wait())
	}
}

func TestSegmentsMoveUnasked(t *testing.T) {
	t.Parallel()
	s := open(t, t.TempDir(), Options{Remote: startS3(t).remote, LogIdle: time.Millisecond})
	must(t, s.Append(newHost(0).epochs(1, 1)))
	eventually(t, "the segment has moved", func() bool { return s.Stats().RemoteBytes > 0 })
}

// A server that has lost its bucket repairs more than its disk holds, and all of that is newly written.
func TestMoreThanTheDiskHoldsIsTakenWithoutFillingIt(t *testing.T) {
	t.Parallel()
	const capacity = 8 << 20
	remote, disk, h := startS3(t), faultfs.New(), newHost(0)
	disk.SetCapacity(capacity)
	o := remote.options()
	o.FS = disk
	o.Remote.After = 7 * day
	s := open(t, "/store", o)
	m := model{}
	repairSome := func() {
		records := h.epochs(1, 0)
		for range 10 {
			records = append(records, h.share(64))
		}
		must(t, s.Append(records))
		m.add(records...)
		settle(t, s)
		must(t, s.measureSpace())
		if s.Full() {
			t.Fatalf("live writes are refused: %+v", s.Stats())
		}
	}

	repairSome()
	must(t, s.moveSegments())
	if s.Stats().RemoteBytes > 0 {
		t.Fatal("a young segment has left a disk with room")
	}
	for s.Stats().RemoteBytes < 2*capacity {
		for !s.AwaitsMoves() {
			repairSome()
		}
		must(t, s.moveSegments())
		if s.AwaitsMoves() || s.Stats().FreshBytes < capacity/4 {
			t.Fatalf("too little has moved, or too much: %+v", s.Stats())
		}
	}
	m.check(t, s)
}

// After a boot no segment may move until it has been read again. Repair must not fill the disk meanwhile.
func TestRepairAwaitsTheMovesOfSegmentsThatAreNotVerifiedYet(t *testing.T) {
	t.Parallel()
	remote, disk, h := startS3(t), faultfs.New(), newHost(0)
	disk.SetCapacity(8 << 20)
	o := remote.options()
	o.FS = disk
	s := open(t, "/store", o)
	for !s.AwaitsMoves() {
		records := h.epochs(1, 0)
		for range 10 {
			records = append(records, h.share(64))
		}
		must(t, s.Append(records))
		settle(t, s)
	}
	for _, f := range s.view.Load().segments {
		s.vouchFor(f, &f.ofFile, neverVerified)
	}
	if !s.AwaitsMoves() {
		t.Fatal("repair may go on, and take the room of live writes")
	}
	must(t, errors.Join(s.verifySegments(), s.moveSegments()))
	if s.AwaitsMoves() {
		t.Error("repair still waits")
	}
}

func TestAPurgeWaitsUntilTheRemoteStoreShowsWhoseStreamItIs(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	o := remote.options()
	s := open(t, t.TempDir(), o)
	history(t, s, h)
	s = withIndexesOfTheFirstKind(t, s) // any other index says whose it is
	must(t, s.moveSegments())

	remote.state.Store(down)
	s.SetPolicy(purging(h.stream, 3))
	if err := s.freePurged(); !errors.Is(err, ErrRemote) || s.Last(h.stream) != h.epoch {
		t.Fatalf("with the remote store down, the last epoch is %d (%v)", s.Last(h.stream), err)
	}
	remote.state.Store(up)
	eventually(t, "the purge is carried out", func() bool { return s.freePurged() == nil && s.Last(h.stream) == 2 })
}

func TestAFailingRemoteIsAnErrorAndNeverAbsence(t *testing.T) {
	t.Parallel()
	remote, dir, h := startS3(t), t.TempDir(), newHost(0)
	s := open(t, dir, remote.options())
	m := history(t, s, h)
	for _, state := range []int32{down, spoiling} {
		remote.state.Store(state)
		if err := s.moveSegments(); !errors.Is(err, ErrRemote) || s.Stats().RemoteBytes > 0 {
			t.Fatalf("state %d: %v; %+v", state, err, s.Stats())
		}
		m.check(t, s)
	}
	remote.state.Store(up)
	if must(t, s.moveSegments()); len(remote.segments("server")) != 10 {
		t.Fatal("the spoiled upload is still there:", remote.segments("server"))
	}
	for _, state := range []int32{down, silent, unreadable} {
		must(t, s.Close())
		must(t, os.RemoveAll(filepath.Join(dir, catalogueDir)))
		remote.state.Store(state)
		o := remote.options()
		o.Remote.Timeout = 500 * time.Millisecond
		s = open(t, dir, o)
		err := s.Read(h.stream, chain.Everything, chain.Everything, true, func(Block) error { return nil })
		must(t, s.scrub(nil, s.unpaced()))
		if !errors.Is(err, ErrRemote) || s.Losses() > 0 || len(outlines(t, s, h.stream, chain.Everything)) != 100 {
			t.Fatalf("state %d: %v; %v", state, err, s.TakeLosses())
		}
		must(t, s.verifySegments())
		if err := s.checkObjects(); !errors.Is(err, ErrRemote) || s.Unverified() != s.Stats().RemoteBytes {
			t.Fatalf("state %d: %v; it cannot vouch for %d bytes of %+v", state, err, s.Unverified(), s.Stats())
		}
		remote.state.Store(up)
		eventually(t, "the remote store answers in time", func() bool { return errors.Join(s.checkObjects(), s.verifyObjects()) == nil })
		if s.Unverified() > 0 || s.Losses() > 0 {
			t.Fatalf("after state %d it cannot vouch for %d bytes; %v", state, s.Unverified(), s.TakeLosses())
		}
	}
}

func TestAMistypedPrefixLosesNothingOnceItIsCorrected(t *testing.T) {
	t.Parallel()
	remote, dir, h := startS3(t), t.TempDir(), newHost(0)
	s := open(t, dir, remote.options())
	m := history(t, s, h)
	must(t, errors.Join(s.moveSegments(), s.Close()))

	mistyped := remote.options()
	mistyped.Remote.URL += "-mistyped"
	s = open(t, dir, mistyped)
	must(t, errors.Join(s.scrub(nil, s.unpaced()), s.checkObjects(), s.mergeSegments(), s.moveSegments()))
	if held := tellsTheTruth(t, s, m); len(held) > 0 {
		t.Fatalf("it claims %d records that it cannot read", len(held))
	}
	must(t, s.Close())

	s = open(t, dir, remote.options())
	must(t, errors.Join(s.moveSegments(), s.checkObjects()))
	m.check(t, s)
}

func TestWrongOrMissingRemoteBytesAreHoles(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	s := open(t, t.TempDir(), remote.options())
	m := history(t, s, h)
	must(t, s.moveSegments())

	// Bytes that were wrong only for a while cost nothing.
	remote.state.Store(spoiling)
	if got := readBack(t, s, m, h.stream, chain.Everything); len(got) == len(m) || s.Losses() == 0 {
		t.Fatal("wrong bytes went unnoticed")
	}
	remote.state.Store(up)
	must(t, errors.Join(s.mergeSegments(), s.moveSegments()))
	m.check(t, s)
	s.TakeLosses()

	objects := remote.segments("server")
	flip(t, objects[0], func(int) int { return 0 })
	must(t, errors.Join(os.Remove(objects[1]), os.Truncate(objects[2], 0), s.scrub(nil, s.unpaced())))
	if held := tellsTheTruth(t, s, m); len(m)-len(held) != 1+30+30 {
		t.Fatalf("%d records are lost, of one block and two objects with 30 each", len(m)-len(held))
	}
	losses := slices.Compact(s.TakeLosses()) // one for each block, and one for the missing object
	if len(losses) != 1+10+1 {
		t.Fatal(losses)
	}
	for _, d := range losses {
		must(t, s.Append(m.of(d.Stream, d.Epochs)))
	}
	settle(t, s)
	must(t, errors.Join(s.mergeSegments(), s.moveSegments()))
	m.check(t, s)
}

func TestFailingEveryStepOfAMoveLosesNothing(t *testing.T) {
	t.Parallel()
	remote := startS3(t)
	for _, fault := range []faultfs.Fault{{}, {Persist: true}, {Halt: true}, {Halt: true, Persist: true}} {
		for _, loss := range []faultfs.Loss{faultfs.LoseAll, faultfs.Tear} {
			name, lives := fmt.Sprint(fault.Halt, "-", fault.Persist, "-", loss), 0
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				// One crash for each life, since recovering changes the bucket.
				failEveryStep(t, fault, []faultfs.Loss{loss}, func() Options {
					o := remote.options()
					lives++
					o.Remote.URL += fmt.Sprint("-", name, "-", lives)
					return o
				})
			})
		}
	}
}

// serve starts a real server that moves its segments at once.
func (s *s3) serve(t *testing.T, c *cluster.Cluster, n int) *exec.Cmd {
	cmd := labtest.Command(t.Context(), c.Programs.Shardwitness(), "serve", "--cluster", c.File(), "--identity", c.Identity(n),
		"--data", c.Data(n), "--remote", fmt.Sprint(s.remote.URL, n), "--remote-after", "1ms")
	cmd.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID="+s.remote.AccessKey, "AWS_SECRET_ACCESS_KEY="+s.remote.SecretKey)
	must(t, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	return cmd
}

// moveEverything saves some lines, and returns the first nine servers once they have
// moved them to the remote store. The tenth is left stopped.
func moveEverything(t *testing.T, remote *s3, c *cluster.Cluster, lines string) (servers []*exec.Cmd) {
	if out := labtest.Emit(t, c, "web", strings.NewReader(lines)); out.Exit != 0 {
		t.Fatalf("%s", out.Stderr)
	}
	must(t, c.Down())
	for n := range 9 {
		servers = append(servers, remote.serve(t, c, n))
	}
	for n := range servers {
		must(t, c.WaitReady(t.Context(), n))
		eventually(t, "all has moved", func() bool {
			logs, _ := filepath.Glob(filepath.Join(c.Data(n), "store", logDir, "*"+logExt))
			local, _ := filepath.Glob(filepath.Join(c.Data(n), "store", segmentDir, "*"+segmentExt))
			info, err := os.Stat(logs[0])
			return err == nil && info.Size() == 0 && len(local) == 0 && len(remote.segments(fmt.Sprint("server", n))) > 0
		})
	}
	return servers
}

func TestRealServersRebuildAndRepairFromTheRemoteStore(t *testing.T) {
	t.Parallel()
	remote, c := startS3(t), labtest.Up(t, "web")
	lines := strings.Repeat("an entry\n", 5000)
	servers := moveEverything(t, remote, c, lines)
	must(t, errors.Join(c.Wipe(9), c.Start(t.Context(), 9), c.WaitReady(t.Context(), 9)))
	for _, cmd := range servers[3:] {
		must(t, cmd.Process.Kill())
	}
	if out := labtest.Rebuild(t, c, "web", "--format", "raw"); string(out.Stdout) != lines {
		t.Fatalf("three servers' remote shares and the repaired server's gave %d bytes: %s", len(out.Stdout), out.Stderr)
	}
}

func TestMissingOrCutObjectsAreNoticedWithoutARead(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	s := open(t, t.TempDir(), remote.options())
	m := history(t, s, h)
	must(t, errors.Join(s.moveSegments(), s.checkObjects()))
	remote.state.Store(down)
	if err := s.checkObjects(); !errors.Is(err, ErrRemote) || s.Losses() > 0 {
		t.Fatalf("%v; %v", err, s.TakeLosses())
	}
	remote.state.Store(up)

	objects := remote.segments("server")
	must(t, errors.Join(os.Remove(objects[1]), os.Truncate(objects[3], 10_000), s.checkObjects()))
	held := tellsTheTruth(t, s, m)
	if lost := len(m) - len(held); lost <= 30 || lost >= 60 {
		t.Fatalf("%d records are lost, of two objects with 30 each", lost)
	}
}

// emptyBucket moves all of a store's objects away, and returns the step that puts them back.
func emptyBucket(t *testing.T, folder string) (putBack func()) {
	away := filepath.Join(t.TempDir(), "away")
	must(t, os.Rename(folder, away))
	return func() { must(t, os.Rename(away, folder)) }
}

func TestObjectsThatGoAreLostAndCountAgainWhenTheyComeBack(t *testing.T) {
	t.Parallel()
	for name, folder := range map[string]string{"the prefix": "server", "the bucket": "."} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			remote, dir, h := startS3(t), t.TempDir(), newHost(0)
			s := open(t, dir, remote.options())
			m := history(t, s, h)
			must(t, s.moveSegments())

			putBack := emptyBucket(t, filepath.Join(remote.objects, folder))
			must(t, s.checkObjects())
			if held := tellsTheTruth(t, s, m); len(held) > 0 || s.Stats().Damaged != 10 {
				t.Fatalf("it still claims %d records; %+v", len(held), s.Stats())
			}
			// Neither mending nor a restart may make the loss final.
			must(t, errors.Join(s.mergeSegments(), s.moveSegments(), s.Close()))
			s = open(t, dir, remote.options())

			putBack()
			must(t, s.checkObjects())
			m.check(t, s)
			if must(t, s.mergeSegments()); s.Stats().Merged > 0 {
				t.Error("objects that are whole again were fetched to be mended")
			}
			must(t, s.Close())
			m.check(t, open(t, dir, remote.options()))
		})
	}
}

// A read and a rewrite can each meet the loss before the next listing does.
func TestAnObjectThatIsAwayForAMomentLosesNothing(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	s := open(t, t.TempDir(), remote.options())
	m := history(t, s, h)
	must(t, s.moveSegments())

	putBack := emptyBucket(t, filepath.Join(remote.objects, "server"))
	must(t, s.merge(s.view.Load().segments[:1], s.unpaced()))
	err := s.Read(h.stream, chain.Everything, chain.Everything, true, func(Block) error { return nil })
	if !errors.Is(err, ErrRemote) {
		t.Errorf("a read of missing objects gave %v", err)
	}
	putBack()
	must(t, errors.Join(s.moveSegments(), s.checkObjects()))
	m.check(t, s)
}

func TestRealServersRefillWhatTheirBucketsHaveLost(t *testing.T) {
	t.Parallel()
	remote, c := startS3(t), labtest.Up(t, "web")
	lines := strings.Repeat("an entry\n", 5000)
	servers := moveEverything(t, remote, c, lines)
	for n, cmd := range servers[:4] {
		must(t, cmd.Process.Kill())
		cmd.Wait()
		must(t, os.RemoveAll(filepath.Join(remote.objects, fmt.Sprint("server", n))))
		remote.serve(t, c, n)
		must(t, c.WaitReady(t.Context(), n))
	}
	for _, cmd := range servers[4:] {
		must(t, cmd.Process.Kill())
	}
	if out := labtest.Rebuild(t, c, "web", "--format", "raw"); string(out.Stdout) != lines {
		t.Fatalf("four servers that said that they were ready gave %d bytes: %s", len(out.Stdout), out.Stderr)
	}
}

// No four servers can serve the entries, so no repair can tell the seven that they lack something.
func TestARebuildIsIncompleteWhileSevenServersObjectsAreAway(t *testing.T) {
	t.Parallel()
	remote, c := startS3(t), labtest.Up(t, "web")
	servers := moveEverything(t, remote, c, strings.Repeat("an entry\n", 5000))
	servers = append(servers, remote.serve(t, c, 9))
	must(t, c.WaitReady(t.Context(), 9))
	for n, cmd := range servers[:7] {
		must(t, cmd.Process.Kill())
		cmd.Wait()
		emptyBucket(t, filepath.Join(remote.objects, fmt.Sprint("server", n)))
	}
	for n := range 7 {
		remote.serve(t, c, n)
	}
	must(t, c.WaitReady(t.Context(), cluster.All()...))
	if out := labtest.Rebuild(t, c, "web"); out.Exit != 3 {
		t.Fatalf("exit %d: %s", out.Exit, out.Stderr)
	}
}

func TestAStreamAwaitsAMissingObjectUntilAllOfItIsRepaired(t *testing.T) {
	t.Parallel()
	remote, h, other := startS3(t), newHost(0), newHost(1)
	s := open(t, t.TempDir(), remote.options())
	records := h.epochs(2, 5)
	must(t, s.Append(records))
	settle(t, s)
	must(t, errors.Join(s.moveSegments(), s.Append(other.epochs(1, 1))))
	wantAwaited := func(name chain.Stream, want bool) {
		t.Helper()
		if got, err := s.AwaitsObject(name); got != want || err != nil {
			t.Fatalf("that %v awaits an object is %t (%v)", name, got, err)
		}
	}
	wantAwaited(h.stream, false)

	emptyBucket(t, filepath.Join(remote.objects, "server"))
	must(t, s.checkObjects())
	wantAwaited(h.stream, true)
	wantAwaited(other.stream, false)
	must(t, s.Append(slices.Concat(records[:3], records[4:])))
	wantAwaited(h.stream, true)
	must(t, s.Append(records[3:4]))
	wantAwaited(h.stream, false)
}

func TestASegmentWhoseObjectIsMissingGoesOnceNothingInItIsWanted(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	s := open(t, t.TempDir(), remote.options())
	history(t, s, h)
	must(t, s.moveSegments())
	emptyBucket(t, filepath.Join(remote.objects, "server"))
	must(t, s.checkObjects())
	s.SetPolicy(purging(h.stream, 1))
	if must(t, s.freePurged()); s.Stats().RemoteBytes > 0 {
		t.Fatalf("%+v", s.Stats())
	}
}

func TestARemoteStoreThatIsAwayHoldsUpNoLocalStream(t *testing.T) {
	t.Parallel()
	remote, old, young := startS3(t), newHost(0), newHost(2)
	s := open(t, t.TempDir(), remote.options())
	history(t, s, old)
	must(t, s.moveSegments())
	must(t, s.Append(young.epochs(1, 2)))

	for _, state := range []int32{up, down, silent} {
		remote.state.Store(state)
		reader, got := newCollector(t, s, 1<<20)
		must(t, reader.Local([]Want{allOf(old, 0), allOf(young, 1)}))
		if len(got) != 1 || len(got[1]) == 0 || !slices.Equal(tagsOf(reader.Remote), []int{0}) {
			t.Fatalf("state %d: %d were read, and %v need the remote store", state, len(got), tagsOf(reader.Remote))
		}
		must(t, reader.FromRemote())
		if state == up && (len(reader.Left) > 0 || len(got[0]) != len(blocksAlone(t, s, allOf(old, 0)))) {
			t.Fatalf("%d blocks came from the remote store, and %v are left", len(got[0]), tagsOf(reader.Left))
		}
		if state != up && (len(got) != 1 || !slices.Equal(tagsOf(reader.Left), []int{0})) {
			t.Fatalf("state %d: %d were read, and %v are left", state, len(got), tagsOf(reader.Left))
		}
	}
	if s.Losses() > 0 {
		t.Fatal("giving up on the remote store counts as a loss:", s.TakeLosses())
	}
}

func TestTheHolesOfASuspendedPurgeAreFoundInTheRemoteStore(t *testing.T) {
	t.Parallel()
	suspendAfterPunching(t, startS3(t).options(), false)
	suspendAfterPunching(t, startS3(t).options(), true)
}

// The holes were there before the move, so no change of an object shows them.
func TestTheHolesOfANarrowedPurgeAreFoundInTheRemoteStore(t *testing.T) {
	t.Parallel()
	for _, mishap := range []string{"none", "a lost catalogue", "a catalogue from before the purge", "missing objects"} {
		t.Run(mishap, func(t *testing.T) {
			dir, options := t.TempDir(), startS3(t).options()
			catalogue, oldCatalogue := filepath.Join(dir, catalogueDir), t.TempDir()
			s := open(t, dir, options)
			thief, _, _ := flooded(t, s)
			settle(t, s)
			must(t, s.Close())
			must(t, os.CopyFS(oldCatalogue, os.DirFS(catalogue)))

			options.Policy = purging(thief, 300)
			s = open(t, dir, options)
			must(t, errors.Join(s.freePurged(), s.moveSegments(), s.Close()))
			if !s.view.Load().segments[1].remote {
				t.Fatal("the holes have not moved")
			}

			options.Policy = purging(thief, 600)
			switch mishap {
			case "a lost catalogue":
				must(t, os.RemoveAll(catalogue))
			case "a catalogue from before the purge":
				must(t, errors.Join(os.RemoveAll(catalogue), os.CopyFS(catalogue, os.DirFS(oldCatalogue))))
			case "missing objects":
				mistyped := options
				mistyped.Remote.URL += "-mistyped"
				s = open(t, dir, mistyped)
				must(t, errors.Join(s.checkObjects(), s.verifySuspended(), s.Close()))
			}
			s = open(t, dir, options)
			must(t, errors.Join(s.checkObjects(), s.verifyObjects()))
			if vouchesFor(t, s, thief, 375) || !vouchesFor(t, s, thief, 299) {
				t.Error("it is wrong about what it holds")
			}
		})
	}
}

// Something other than the store has taken the reserve. The remote store has room for all that is old.
func TestADiskWithoutAFreeByteFreesItselfByMoves(t *testing.T) {
	t.Parallel()
	remote, disk, h := startS3(t), faultfs.New(), newHost(0)
	o := remote.options()
	o.FS = disk
	s := open(t, "/store", o)
	m := history(t, s, h)
	settle(t, s)
	disk.SetCapacity(disk.Used())
	must(t, s.measureSpace())

	err := s.moveSegments()
	m.check(t, s)
	if err != nil || s.Stats().RemoteBytes == 0 {
		t.Errorf("%d bytes have moved: %v", s.Stats().RemoteBytes, err)
	}
}

// movedWithHoles returns a closed store that has moved the holes of a purge from epoch 300 on. Its options have a narrower one.
func movedWithHoles(t *testing.T) (dir string, thief chain.Stream, options Options) {
	dir, options = t.TempDir(), startS3(t).options()
	s := open(t, dir, options)
	thief, _, _ = flooded(t, s)
	settle(t, s)
	s.SetPolicy(purging(thief, 300))
	must(t, errors.Join(s.freePurged(), s.moveSegments(), s.Close()))
	if !s.view.Load().segments[1].remote {
		t.Fatal("the holes have not moved")
	}
	options.Policy = purging(thief, 600)
	return dir, thief, options
}

func TestTheHolesOfARemoteSegmentThatIsPutBackAreFound(t *testing.T) {
	t.Parallel()
	dir, thief, options := movedWithHoles(t)
	names, err := filepath.Glob(filepath.Join(dir, "segments", "*"+remoteExt))
	must(t, err)
	away := t.TempDir()
	for _, name := range names {
		must(t, os.Rename(name, filepath.Join(away, filepath.Base(name))))
	}
	s := open(t, dir, options)
	must(t, errors.Join(s.checkObjects(), s.tidySegments(), s.verifySuspended()))

	for _, name := range names {
		must(t, os.Rename(filepath.Join(away, filepath.Base(name)), name))
	}
	must(t, errors.Join(s.adoptReturned(), s.checkObjects(), s.verifyObjects()))
	if vouchesFor(t, s, thief, 375) || !vouchesFor(t, s, thief, 299) {
		t.Error("it is wrong about what it holds")
	}
}

// Objects come back one by one. The first sets off a search, which passes over those that are still missing.
func TestASearchForHolesDoesNotCoverAnObjectThatComesBackMeanwhile(t *testing.T) {
	t.Parallel()
	dir, thief, options := movedWithHoles(t)
	s := open(t, dir, options)
	segments := s.view.Load().segments
	for _, f := range segments[:2] {
		s.loseBlocks(f, 0)
	}
	s.regainObject(segments[0])
	punchable, orders := s.punchable.Load(), s.purges.Load()
	s.regainObject(segments[1])
	s.narrowPunchable(punchable, orders)

	must(t, s.checkObjects())
	if vouchesFor(t, s, thief, 375) || !vouchesFor(t, s, thief, 299) {
		t.Error("it is wrong about what it holds")
	}
}

// The segment's last piece is only a part of its replacement's, so the indexes cannot show that its records are held.
func TestAKeptFileWaitsForNoBucket(t *testing.T) {
	remote, dir, h, m := startS3(t), t.TempDir(), newHost(0), model{}
	s := open(t, dir, remote.options())
	add := func(records ...Record) {
		m.add(records...)
		must(t, s.Append(records))
		settle(t, s)
	}
	add(h.epochs(2, 3)...)
	segment := s.path(s.view.Load().segments[0])
	backup, err := os.ReadFile(segment)
	must(t, err)
	add(h.share(1), h.share(1))
	must(t, s.merge(s.view.Load().segments, s.unpaced()))
	must(t, s.moveSegments())
	must(t, s.Close())

	must(t, os.WriteFile(segment, backup, 0o600))
	remote.state.Store(unrouted)
	must(t, open(t, dir, remote.options()).Close()) // which keeps it
	s = open(t, dir, remote.options())
	if !s.HasUnfinishedCopies() {
		t.Fatal("the store vouches for itself before it has read the segment")
	}
	if err := s.importer.retryKeptFiles(); s.HasUnfinishedCopies() {
		t.Errorf("the store still waits: %v", err)
	}
	remote.state.Store(up)
	m.check(t, s)
}
