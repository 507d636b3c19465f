package store

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func purging(name chain.Stream, from uint32) *trust.Cluster {
	enrollment := trust.Enrollment{Host: name.Host, Life: name.Life}
	return &trust.Cluster{Purges: []trust.Purge{{Host: name.Host, Life: name.Life, Enrollment: enrollment.Digest(), FromEpoch: from}}}
}

// roomTaken returns the bytes that the segments take on the disk, without their holes.
func roomTaken(t *testing.T, dir string) (bytes int64) {
	names, err := filepath.Glob(filepath.Join(dir, segmentDir, "*"))
	must(t, err)
	for _, name := range names {
		info, err := os.Stat(name)
		must(t, err)
		bytes += 512 * info.Sys().(*syscall.Stat_t).Blocks
	}
	return bytes
}

// flooded fills three segments and the log, in each of which the thief's stream lies
// between two others. It returns what must be left after a purge from epoch 300 on.
func flooded(t *testing.T, s *Store) (thief chain.Stream, left model, floodBytes int64) {
	before, flooder, after := newHost(0), newHost(2), newHost(4)
	left = model{}
	for round := range 4 {
		records := before.epochs(20, 4)
		if round == 0 {
			records = append(records, flooder.epochs(299, 0)...)
		}
		records = append(records, after.epochs(20, 4)...)
		left.add(records...)

		flood := flooder.epochs(150, 8)
		must(t, s.Append(append(records, flood...)))
		if round < 3 {
			settle(t, s)
			for _, r := range flood {
				floodBytes += int64(len(r.Share.Data))
			}
		}
	}
	return flooder.stream, left, floodBytes
}

func TestAPurgeFreesRoomThatNoRewriteCould(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	options := Options{manual: true}
	s := open(t, dir, options)
	thief, left, floodBytes := flooded(t, s)
	s.opts.Reserve = 1 << 60 // so that nothing fits
	before := roomTaken(t, dir)

	options.Policy = purging(thief, 300)
	s.SetPolicy(options.Policy)
	left.check(t, s)
	if life, err := s.Locate(thief, chain.Whole, freeOfCharge); err != nil || life.Epochs.Last != 299 || s.Keepable(thief).Has(300) {
		t.Errorf("the store still has or takes purged epochs: %+v (%v)", life, err)
	}
	must(t, s.freePurged())
	if freed := before - roomTaken(t, dir); freed < floodBytes {
		t.Errorf("freed %d bytes of %d", freed, floodBytes)
	}

	// The holes are no damage, now or after a start, and the log's part is not copied.
	for range 2 {
		must(t, s.scrub(nil, s.behindCommits()))
		left.check(t, s)
		if s.Losses() != 0 {
			t.Fatal("the store takes the holes for a loss")
		}
		must(t, s.Close())
		s = open(t, dir, options)
		settle(t, s)
	}
	must(t, s.merge(s.view.Load().segments, s.behindCommits()))
	left.check(t, s)
	s.SetPolicy(&trust.Cluster{}) // which would show whatever is only hidden
	left.checkRange(t, s, thief, chain.Everything)
}

// The last epoch that stays is large enough to fill blocks of the disk by itself, so
// a hole that was punched one epoch too early would show.
func TestAPurgePunchesNothingOfTheLastEpochThatStays(t *testing.T) {
	t.Parallel()
	s, h := open(t, t.TempDir(), Options{manual: true}), newHost(0)
	const sharesInEach = 50
	staying := h.epochs(3, sharesInEach)
	must(t, s.Append(staying))
	must(t, s.Append(h.epochs(1, sharesInEach)))
	settle(t, s)

	s.SetPolicy(purging(h.stream, 4))
	must(t, s.freePurged())
	want := model{}
	want.add(staying...)
	want.check(t, s)
}

func TestAPurgeSparesAStreamUntilEachOfItsEnrollmentsIsNamed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := open(t, dir, Options{manual: true})
	h := newHost(0)
	records := h.epochs(3, 2)
	stray := h.begin(5)
	stray.Checkpoint.Enrollment.Root = trust.Key{1}
	records = append(records, stray)
	must(t, s.Append(records))
	all := model{}
	all.add(records...)

	ofHolder := purging(h.stream, 2).Purges[0]
	ofTwin := trust.Purge{Host: h.stream.Host, Life: h.stream.Life, Enrollment: stray.Checkpoint.Enrollment.Digest(), FromEpoch: 1}
	for _, order := range []trust.Purge{ofTwin, ofHolder} {
		must(t, s.Close())
		s = open(t, dir, Options{manual: true, Policy: &trust.Cluster{Purges: []trust.Purge{order}}})
		settle(t, s)
		must(t, s.freePurged())
		all.check(t, s)
	}
	s.SetPolicy(&trust.Cluster{Purges: []trust.Purge{ofTwin, ofHolder}})
	if last := s.Last(h.stream); last != 1 {
		t.Errorf("with both purged, the last epoch is %d", last)
	}
}

func TestAPurgeRewritesWhatItCannotPunch(t *testing.T) {
	t.Parallel()
	dir, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	s := open(t, dir, Options{manual: true})
	thief, left, _ := flooded(t, s)
	linked := s.path(s.view.Load().segments[1])
	must(t, os.Link(linked, backup))
	want, err := os.ReadFile(backup)
	must(t, err)

	s.SetPolicy(purging(thief, 300))
	must(t, s.freePurged())
	left.check(t, s)
	if _, err := os.Stat(linked); err == nil {
		t.Error("the segment was not rewritten")
	}
	if got, err := os.ReadFile(backup); err != nil || string(got) != string(want) {
		t.Errorf("the backup was changed (%v)", err)
	}
}

func TestAReadThatAPurgeOvertakesFindsNoDamage(t *testing.T) {
	t.Parallel()
	s := open(t, t.TempDir(), Options{manual: true})
	h := newHost(0)
	must(t, s.Append(h.epochs(200, 40))) // one chapter, which takes several reads
	settle(t, s)
	must(t, s.Read(h.stream, chain.Everything, chain.Everything, true, func(Block) error {
		s.SetPolicy(purging(h.stream, 2))
		return s.freePurged()
	}))
	if s.Losses() != 0 {
		t.Error("the store takes the holes for a loss")
	}
}

func TestTheLastEpochOfAPurgedStreamIsOneThatIsHeld(t *testing.T) {
	t.Parallel()
	s := open(t, t.TempDir(), Options{manual: true})
	h := newHost(0)
	must(t, s.Append(append(h.epochs(3, 1), h.begin(1000))))
	for _, test := range []struct{ from, last uint32 }{{2000, 1004}, {1004, 3}, {3, 2}, {1, 0}} {
		s.SetPolicy(purging(h.stream, test.from))
		if got := s.Last(h.stream); got != test.last {
			t.Errorf("purged from %d, the last epoch is %d, want %d", test.from, got, test.last)
		}
	}
}

func TestUsageFindsWhoTakesTheRoom(t *testing.T) {
	t.Parallel()
	s := open(t, t.TempDir(), Options{manual: true})
	hosts := []*host{newHost(0), newHost(2), newHost(4)}
	want := map[chain.Stream]int64{}
	for range 8 {
		for i, h := range hosts {
			must(t, s.Append(h.epochs(1+299*i, 1))) // enough for several clusters
		}
		settle(t, s)
	}
	for _, h := range hosts {
		must(t, s.EpochSizes(h.stream, chain.Everything, func(e EpochSize) error {
			want[h.stream] += e.Bytes
			return nil
		}))
	}
	free := func(int) error { return nil }
	if got, err := s.Usage(free); err != nil || !maps.Equal(got, want) {
		t.Errorf("the usage is %v, want %v (%v)", got, want, err)
	}

	sampled, err := s.usage(0, 64, free)
	must(t, err)
	for _, h := range hosts[1:] {
		if ratio := float64(sampled[h.stream]) / float64(want[h.stream]); ratio < 0.8 || ratio > 1.25 {
			t.Errorf("%v takes %d bytes, and a sample says %d", h.stream, want[h.stream], sampled[h.stream])
		}
	}

	s.SetPolicy(purging(hosts[2].stream, 1))
	if got, _ := s.Usage(free); got[hosts[2].stream] != 0 {
		t.Errorf("a purged stream takes %d bytes", got[hosts[2].stream])
	}
}

// R34. The indexes still list what was punched out, so nothing but reading shows that it is gone.
func TestTheStoreDoesNotVouchForWhatASuspendedPurgeHasPunchedOut(t *testing.T) {
	t.Parallel()
	suspendAfterPunching(t, Options{manual: true}, false)
	suspendAfterPunching(t, Options{manual: true}, true)
}

// suspendAfterPunching moves the punched segments first, if there is a remote store.
func suspendAfterPunching(t *testing.T, options Options, isAtStart bool) {
	dir := t.TempDir()
	s := open(t, dir, options)
	thief, _, _ := flooded(t, s)
	settle(t, s)
	s.SetPolicy(purging(thief, 300))
	must(t, s.freePurged())
	if s.bucket != nil {
		must(t, s.moveSegments())
		if !s.view.Load().segments[0].remote {
			t.Fatal("nothing has moved")
		}
	}

	options.Policy = purging(thief, trust.Suspended)
	if isAtStart {
		must(t, s.Close())
		s = open(t, dir, options)
	} else {
		s.SetPolicy(options.Policy)
	}
	if s.bucket != nil {
		must(t, s.checkObjects())
	}
	must(t, s.verifySegments())
	if s.Unverified() == 0 {
		t.Error("it vouches for blocks that it has punched out")
	}
	must(t, s.verifySuspended())
	must(t, s.readUnread())
	stretches, err := s.Stretches(thief)
	must(t, err)
	if unverified := s.Unverified(); unverified > 0 {
		t.Errorf("it has yet to verify %d bytes", unverified)
	}
	if count := s.counts.damaged.Load(); count > 0 {
		t.Errorf("it takes the holes in %d files for damage", count)
	}
	// Each segment has 150 epochs of the flood. A hole spares the blocks at its edges.
	for epoch, isHeld := range map[uint32]bool{299: true, 375: false, 525: false, 675: false} {
		hasIt := func(stretch chain.Stretch) bool { return stretch.Epochs.Has(epoch) }
		if slices.ContainsFunc(stretches, hasIt) != isHeld {
			t.Errorf("it is wrong about epoch %d", epoch)
		}
	}
}

// punchedFrom300 returns a store that has carried out a purge, and the options that it runs with.
func punchedFrom300(t *testing.T, dir string) (*Store, chain.Stream, Options) {
	options := Options{manual: true}
	s := open(t, dir, options)
	thief, _, _ := flooded(t, s)
	settle(t, s)
	options.Policy = purging(thief, 300)
	s.SetPolicy(options.Policy)
	must(t, s.freePurged())
	return s, thief, options
}

// vouchesFor reports whether the store claims an epoch, once it has done all but the scrub.
func vouchesFor(t *testing.T, s *Store, name chain.Stream, epoch uint32) bool {
	must(t, s.verifySegments())
	must(t, s.verifySuspended())
	must(t, s.readUnread())
	stretches, err := s.Stretches(name)
	must(t, err)
	return s.Unverified() == 0 && slices.ContainsFunc(stretches, func(stretch chain.Stretch) bool { return stretch.Epochs.Has(epoch) })
}

// R34. The order was suspended, the hold was released, and the life was purged again from a later epoch.
func TestAStoreThatMissesASuspensionDoesNotVouchForWhatItHasPunchedOut(t *testing.T) {
	t.Parallel()
	for _, isAtStart := range []bool{false, true} {
		dir := t.TempDir()
		s, thief, options := punchedFrom300(t, dir)
		options.Policy = purging(thief, 600)
		if isAtStart {
			must(t, s.Close())
			s = open(t, dir, options)
		} else {
			s.SetPolicy(options.Policy)
		}
		if vouchesFor(t, s, thief, 375) || !vouchesFor(t, s, thief, 299) {
			t.Errorf("it is wrong about what it holds (at a start: %v)", isAtStart)
		}
	}
}

func TestAStoreThatIsStoppedAsItLearnsOfANarrowerPurgeStillFindsItsHoles(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s, thief, options := punchedFrom300(t, dir)
	options.Policy = purging(thief, 600)
	s.SetPolicy(options.Policy)
	must(t, s.Close())
	s = open(t, dir, options)
	if vouchesFor(t, s, thief, 375) {
		t.Error("it vouches for an epoch that it has punched out")
	}

	// It remembers both that it has looked, and what it has found.
	must(t, s.Close())
	s = open(t, dir, options)
	if s.Unverified() > 0 {
		t.Error("it looks for the same holes at every start")
	}
	if vouchesFor(t, s, thief, 375) || !vouchesFor(t, s, thief, 299) {
		t.Error("after another start, it is wrong about what it holds")
	}
}

// To read what is left of every purged life could keep a server from being ready for hours.
func TestAPurgeThatStandsIsNoReasonToReadAtAStart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s, _, options := punchedFrom300(t, dir)
	must(t, s.Close())
	if unverified := open(t, dir, options).Unverified(); unverified > 0 {
		t.Errorf("it has yet to verify %d bytes", unverified)
	}
}

func TestDamageCountsInAFileThatASuspendedPurgeHasPunched(t *testing.T) {
	t.Parallel()
	s, thief, _ := punchedFrom300(t, t.TempDir())
	s.SetPolicy(purging(thief, trust.Suspended))
	must(t, s.verifySuspended())
	segments := s.view.Load().segments
	punched := segments[slices.IndexFunc(segments, func(f *file) bool { return f.hurt.Load() })]
	s.report(punched, 1, Loss{thief, chain.Only(299)})
	if count := s.counts.damaged.Load(); count != 1 {
		t.Errorf("%d files count as damaged, and one is", count)
	}
}
