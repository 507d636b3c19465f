//go:build integration

package store

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A server drops nothing of a stream whose oldest or newest epoch is of an enrollment that no order
// names (R27). That must hold too if all of the holder's epochs have moved, and the server has restarted.
func TestAPurgeOfATwinSparesAHolderWhoseEpochsHaveMoved(t *testing.T) {
	remote, dir, h, saved := startS3(t), t.TempDir(), newHost(0), model{}
	s := open(t, dir, remote.options())
	records := h.epochs(3, 2)
	saved.add(records...)
	must(t, s.Append(records))
	settle(t, s)
	must(t, errors.Join(s.moveSegments(), s.Close()))

	s = open(t, dir, remote.options())
	if known, err := s.Enrollments(h.stream); err == nil && len(known) == 0 {
		t.Error("the ledger is told of no enrollment, and so gives a twin receipts (R9)")
	}
	twin := h.begin(5)
	twin.Checkpoint.Enrollment.Root = trust.Key{1}
	s.NoteEnrollment(&twin.Checkpoint.Enrollment)
	must(t, s.Append([]Record{twin}))
	order := trust.Purge{Host: h.stream.Host, Life: h.stream.Life, Enrollment: twin.Checkpoint.Enrollment.Digest(), FromEpoch: 1}
	s.SetPolicy(&trust.Cluster{Purges: []trust.Purge{order}})
	must(t, errors.Join(s.freePurged(), s.removeUnwanted()))
	if left := len(readBack(t, s, saved, h.stream, chain.Range{First: 1, Last: 3})); left != len(saved) {
		t.Errorf("%d of the holder's %d records are left, and %d objects", left, len(saved), len(remote.segments("server")))
	}
}

// Writes wait for the answer, and a purge deletes by it. So it must depend neither on the remote
// store nor on its objects, which may come back.
func TestAMovedStreamsEnrollmentIsKnownWithoutItsObjects(t *testing.T) {
	t.Parallel()
	remote, dir, h := startS3(t), t.TempDir(), newHost(0)
	s := open(t, dir, remote.options())
	records := h.epochs(3, 2)
	must(t, s.Append(records))
	settle(t, s)
	must(t, errors.Join(s.moveSegments(), s.Close()))
	must(t, os.Remove(remote.segments("server")[0]))

	s = open(t, dir, remote.options())
	must(t, s.checkObjects())
	remote.state.Store(down)
	s.SetPolicy(&trust.Cluster{Purges: []trust.Purge{{Host: h.stream.Host, Life: h.stream.Life, Enrollment: trust.Digest{1}, FromEpoch: 1}}})
	must(t, s.freePurged())
	known, err := s.Enrollments(h.stream)
	must(t, err)
	if want := records[0].Checkpoint.Enrollment.Digest(); !slices.Equal(known, []trust.Digest{want}) {
		t.Errorf("the enrollments are %x, want %x", known, want)
	}
	if s.Last(h.stream) != h.epoch {
		t.Error("the purge of another enrollment has hidden the stream")
	}
}

func TestAnEnrollmentThatNoIndexNamesIsReadFromTheRemoteStore(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	s := open(t, t.TempDir(), remote.options())
	must(t, s.Append(h.epochs(3, 2)))
	settle(t, s)
	s = withIndexesOfTheFirstKind(t, s)
	must(t, s.moveSegments())

	remote.state.Store(down)
	if known, err := s.Enrollments(h.stream); !errors.Is(err, ErrRemote) {
		t.Fatalf("with the remote store down, the enrollments are %x (%v)", known, err)
	}
	remote.state.Store(up)
	if known, err := s.Enrollments(h.stream); err != nil || len(known) != 1 {
		t.Fatalf("the enrollments are %x (%v)", known, err)
	}
}

// The upload and the comparison both read zeros where the disk fails, and so they agree.
func TestASegmentThatTheDiskFailsToReadDoesNotMove(t *testing.T) {
	t.Parallel()
	remote, h, m := startS3(t), newHost(0), model{}
	disk, o := &stretchDisk{FS: durable.OS}, remote.options()
	o.FS = disk
	s := open(t, t.TempDir(), o)
	records := []Record{h.begin(0), h.share(8000), h.share(8000), h.share(8000)}
	m.add(records...)
	must(t, s.Append(records))
	settle(t, s)

	disk.path, disk.failing = s.path(s.view.Load().segments[0]), true
	if err := s.moveSegments(); !errors.Is(err, errUnreadable) {
		t.Error("the move gave", err)
	}
	disk.failing = false
	must(t, errors.Join(s.verifySegments(), s.moveSegments()))
	m.check(t, s)
	if s.Stats().RemoteBytes == 0 {
		t.Error("it has not moved once it could be read")
	}
}

// A logTrigger calls itself for each line of a log.
type logTrigger func()

func (trigger logTrigger) Write(line []byte) (int, error) {
	trigger()
	return len(line), nil
}

func TestAShortFailureOfTheRemoteStoreCostsTheScrubNoSegment(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	o := remote.options()
	o.Logger = slog.New(slog.NewTextHandler(logTrigger(func() { remote.state.Store(up) }), nil))
	s := open(t, t.TempDir(), o)
	history(t, s, h)
	must(t, s.moveSegments())
	objects := remote.segments("server")
	for _, object := range objects {
		flip(t, object, func(int) int { return 10 })
	}

	remote.state.Store(down) // until the store warns of it
	must(t, s.scrub(nil, s.unpaced()))
	if found := s.Stats().Damaged; found != int64(len(objects)) {
		t.Errorf("the pass has found the rot in %d of %d objects", found, len(objects))
	}
}

// A server with a new disk, or a new bucket, refills 90 days by way of a local disk that is meant for seven.
func TestARefillLargerThanTheLocalDiskMovesOn(t *testing.T) {
	remote, disk, h := startS3(t), faultfs.New(), newHost(0)
	disk.SetCapacity(8 << 20)
	o := remote.options()
	o.FS, o.Remote.After, o.Reserve = disk, 7*day, 1<<20
	s := open(t, "/data", o)
	for refilled := 0; refilled < 16<<20; refilled += 256 << 10 {
		if s.Full() {
			t.Fatalf("the store is full after %d KiB, and has moved %d bytes", refilled>>10, s.Stats().RemoteBytes)
		}
		must(t, s.Append(aged(80*day, []Record{h.begin(0), h.share(4096)})))
		must(t, s.Append(aged(0, newHost(2).epochs(1, 1)))) // live writes go on
		settle(t, s)
		must(t, s.moveSegments())
	}
}

// One commit under a clock that is ahead must not date all later ones, whose segments would then stay
// on the local disk until that time has come.
func TestAClockThatWasAheadForAMomentKeepsNothingElseFromMoving(t *testing.T) {
	remote, h, now := startS3(t), newHost(0), today
	o := clockAt(func() time.Time { return now })
	o.Remote = remote.remote
	o.Remote.After = 7 * day
	o.FS = faultfs.New() // it is nearly empty, so nothing moves for lack of room
	s := open(t, "/data", o)
	write := func(at time.Time) {
		now = at
		must(t, s.Append(h.epochs(1, 1)))
		settle(t, s)
	}
	write(today.Add(365 * day))
	for days := range 10 {
		write(today.Add(time.Duration(days) * day))
	}
	now = today.Add(30 * day)
	must(t, s.moveSegments())
	if moved := len(remote.segments("server")); moved < 10 {
		t.Errorf("%d segments have moved, of ten that were written under the right clock three weeks ago or more", moved)
	}
}

// The life's last checkpoint is still there, so every server lists the life, with an earlier end.
func TestACensusIsIncompleteWhileTheEndOfALifeIsInMissingObjects(t *testing.T) {
	t.Parallel()
	remote, c := startS3(t), labtest.Up(t, "web")
	var lines strings.Builder
	for range 2000 {
		lines.WriteString(rand.Text() + "\n")
	}
	servers := moveEverything(t, remote, c, lines.String())
	for n, cmd := range servers {
		must(t, cmd.Process.Kill())
		cmd.Wait()
		newest := slices.Max(remote.segments(fmt.Sprint("server", n)))
		info, err := os.Stat(newest)
		must(t, err)
		must(t, os.Truncate(newest, info.Size()/2))
	}
	for n := range servers {
		remote.serve(t, c, n)
	}
	must(t, c.WaitReady(t.Context(), cluster.All()[:len(servers)]...))

	out := labtest.Run(t, nil, c.Programs.Shardwitness(), "hosts", "--json", "--cluster", c.File(), "--identity", c.Investigator())
	var census struct {
		Complete bool
		Lives    []struct {
			LastSeq uint64 `json:"last_seq"`
		}
	}
	if err := json.Unmarshal(out.Stdout, &census); err != nil {
		t.Fatalf("%v: %s", err, out.Stderr)
	}
	showsTheEnd := len(census.Lives) == 1 && census.Lives[0].LastSeq == 2000
	if census.Complete && !showsTheEnd {
		t.Errorf("2,000 entries were saved, and the census is %s", out.Stdout)
	}
}

// No peer has the last batch, so repair never brings it back. Its index says nothing of whether it was saved,
// so the server asks its peers about just that batch: see TestAServerTestifiesAgainOnceSevenPeersDenyWhatALostObjectHad.
func TestAStreamStopsAwaitingALostObjectOnceAllThatWasSavedIsRepaired(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	s := open(t, t.TempDir(), remote.options())
	saved := h.epochs(2, 2)
	neverSaved := h.share(8)
	must(t, errors.Join(s.Append(saved), s.Append([]Record{neverSaved})))
	settle(t, s)
	must(t, s.moveSegments())
	must(t, os.Remove(remote.segments("server")[0]))
	must(t, errors.Join(s.checkObjects(), s.Append(saved)))

	awaited, err := s.FirstAwaited(h.stream, 0)
	must(t, err)
	want := map[chain.Hash]catchup.Ranges{neverSaved.Share.Checkpoint: {chain.Only(neverSaved.Share.Index)}}
	if awaited == nil || awaited.Epoch != neverSaved.Epoch || !reflect.DeepEqual(awaited.Indexes, want) {
		t.Fatalf("the stream awaits %+v", awaited)
	}
	s.StopAwaiting(awaited)
	awaits, err := s.AwaitsObject(h.stream)
	must(t, err)
	if awaits {
		t.Error("the stream still awaits the object")
	}
}

// A move copies bytes as they are, and an upload takes minutes. A read finds a rotten block meanwhile.
// If the store forgot that, it would tell the server that it lacks nothing, and the block would not be repaired.
func TestDamageThatIsFoundDuringAMoveIsNotForgotten(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	s := open(t, t.TempDir(), remote.options())
	must(t, s.Append([]Record{h.begin(0), h.share(8000), h.share(8000), h.share(8000)}))
	settle(t, s)
	segment := s.view.Load().segments[0]
	flip(t, s.path(segment), middle)
	if !segment.isMovable() {
		t.Fatal("the damage is known before the move has begun")
	}

	must(t, s.Read(h.stream, chain.Everything, chain.Everything, true, func(Block) error { return nil }))
	before, err := s.Stretches(h.stream)
	must(t, err)
	if s.Losses() == 0 {
		t.Fatal("the read has not found the damage")
	}
	must(t, s.withClaim([]*file{segment}, func() error { return s.moveToBucket(segment) }))

	after, err := s.Stretches(h.stream)
	must(t, err)
	if !slices.Equal(before, after) {
		t.Errorf("before the move the store held %+v, and now it claims %+v", before, after)
	}
	must(t, s.mergeSegments())
	if s.view.Load().segments[0].hurt.Load() {
		t.Error("the segment has not been mended")
	}
}

// The bucket is gone for good, and repair has brought back all that was in it.
func TestALostBucketIsForgottenOnceAllOfItIsRepaired(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	s := open(t, t.TempDir(), remote.options())
	records := h.epochs(2, 2)
	must(t, s.Append(records))
	settle(t, s)
	must(t, s.moveSegments())
	must(t, os.Remove(remote.segments("server")[0]))
	must(t, errors.Join(s.checkObjects(), s.Append(records)))
	settle(t, s)
	must(t, errors.Join(s.mergeSegments(), s.tidySegments(), s.expire(), s.checkObjects(), s.settleObjects()))
	if s.LacksObjects() {
		t.Error("the lost segment's indexes are still there, and each start reads them again")
	}
}

// What is repaired under a mistyped name moves to the wrong place. The originals are forgotten by then, and must be found again.
func TestWhatIsRepairedUnderAMistypedPrefixDoesNotReplaceItsOriginal(t *testing.T) {
	t.Parallel()
	remote, dir, h := startS3(t), t.TempDir(), newHost(0)
	s := open(t, dir, remote.options())
	records := h.epochs(2, 2)
	must(t, s.Append(records))
	settle(t, s)
	want, err := s.Stretches(h.stream)
	must(t, errors.Join(err, s.moveSegments(), s.Close()))

	mistyped := remote.options()
	mistyped.Remote.URL += "-mistyped"
	s = open(t, dir, mistyped)
	must(t, errors.Join(s.checkObjects(), s.Append(records)))
	settle(t, s)
	must(t, errors.Join(s.moveSegments(), s.mergeSegments(), s.tidySegments(), s.expire(), s.checkObjects(), s.settleObjects(), s.Close()))

	s = open(t, dir, remote.options())
	must(t, errors.Join(s.checkObjects(), s.settleObjects()))
	got, err := s.Stretches(h.stream)
	must(t, err)
	if !slices.Equal(got, want) {
		t.Errorf("it holds %+v, and held %+v", got, want)
	}
}

// The end of a .remote file says how long its object is. Without that, and without the catalogue,
// the store must still serve what is in the object, and must still notice when that goes.
func TestASegmentThatHasLostItsDirectoryStillWatchesItsObject(t *testing.T) {
	t.Parallel()
	remote, dir, h := startS3(t), t.TempDir(), newHost(0)
	s := open(t, dir, remote.options())
	must(t, s.Append(h.epochs(2, 2)))
	settle(t, s)
	must(t, s.moveSegments())
	name := s.path(s.view.Load().segments[0])
	d, err := s.readDirectory(s.view.Load().segments[0], s.unpaced())
	must(t, errors.Join(err, s.Close()))
	endOfIndexes := d.Clusters[len(d.Clusters)-1].End()
	must(t, errors.Join(os.Truncate(name, endOfIndexes), os.RemoveAll(filepath.Join(dir, catalogueDir))))

	expectEpochs := func(when string, want int) {
		t.Helper()
		must(t, s.checkObjects())
		if got := len(outlines(t, s, h.stream, chain.Everything)); got != want {
			t.Fatalf("%s, the store claims %d epochs", when, got)
		}
	}
	s = open(t, dir, remote.options())
	expectEpochs("with the object there", 2)
	must(t, s.Close())

	s = open(t, dir, remote.options())
	expectEpochs("after a restart", 2)
	putBack := emptyBucket(t, filepath.Join(remote.objects, "server"))
	expectEpochs("with the object away", 0)
	if !s.LacksObjects() {
		t.Error("the object is not awaited")
	}
	putBack()
	expectEpochs("with the object back", 2)

	must(t, s.mergeSegments())
	expectEpochs("after mending", 2)
	if s.view.Load().segments[0].hurt.Load() {
		t.Error("the segment has not been mended")
	}
}

// The object ends in the middle of an epoch, whose last batch is still on the disk.
func TestAwaitedStretchesAreWhatTheStoreHeldBeforeItsObjectWentMissing(t *testing.T) {
	t.Parallel()
	remote, h := startS3(t), newHost(0)
	s := open(t, t.TempDir(), remote.options())
	records := h.epochs(3, 2)
	last := len(records) - 1
	must(t, s.Append(records[:last]))
	settle(t, s)
	must(t, errors.Join(s.moveSegments(), s.Append(records[last:])))
	want, err := s.Stretches(h.stream)
	must(t, err)

	must(t, os.Remove(remote.segments("server")[0]))
	must(t, s.checkObjects())
	if got, err := s.AwaitedStretches(h.stream); err != nil || !slices.Equal(got, want) {
		t.Errorf("it awaits %+v, and held %+v (%v)", got, want, err)
	}
	must(t, s.Append(records[:last]))
	if got, err := s.AwaitedStretches(h.stream); err != nil || len(got) > 0 {
		t.Errorf("all is repaired, and it awaits %+v (%v)", got, err)
	}
}
