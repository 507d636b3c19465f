//go:build integration

package server_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

func (b *bench) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

// startS3 starts a real S3 server, and returns the URL of a bucket and the folder that holds it.
func (b *bench) startS3() (url, folder string) {
	program := labtest.S3Server(b.t)
	address := labtest.FreeAddress(b.t)

	root := b.t.TempDir()
	folder = filepath.Join(root, "logs")
	b.must(os.Mkdir(folder, 0o700))
	s3 := exec.Command(program, "--access", "tester", "--secret", "not-a-secret",
		"--port", address, "--quiet", "posix", "--sidecar", b.t.TempDir(), root)
	s3.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	b.must(s3.Start())
	b.t.Cleanup(func() { s3.Process.Kill(); s3.Wait() })
	b.eventually("the S3 server answers", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return "http://" + address + "/logs", folder
}

// loseObjects has all servers move what a past holds to a remote store, and stops them. Seven
// then lose their objects, so that no four can show that something is lacking.
func (b *bench) loseObjects(p *past) {
	url, folder := b.startS3()
	after := time.Millisecond
	b.tune = func(i int, c *server.Config) {
		c.Store.Remote = store.Remote{URL: fmt.Sprint(url, "/", i), AccessKey: "tester", SecretKey: "not-a-secret", After: after}
	}
	p.start(all...)
	for i := range all {
		b.eventually("all has moved", func() bool { return b.servers[i].RemoteBytes() > 0 })
	}
	b.stop(all...)
	for i := range 7 {
		b.must(os.RemoveAll(filepath.Join(folder, fmt.Sprint(i))))
	}
	after = oneDay
}

// wipeWithItsBucket follows loseObjects. With its old bucket, the server would take back all that had moved there.
func (b *bench) wipeWithItsBucket(wiped int) {
	b.wipe(wiped)
	withBucket := b.tune
	b.tune = func(i int, c *server.Config) {
		if withBucket(i, c); i == wiped {
			c.Store.Remote.URL += "-new"
		}
	}
}

// levelButForObjects waits until only missing objects can keep some servers out of the margin.
func (b *bench) levelButForObjects(servers ...int) {
	for _, i := range servers {
		b.eventually("a server has nothing left to repair", func() bool {
			status := b.servers[i].Status()
			return status.State == chain.Ready && status.BehindEntries == 0 && !b.servers[i].HasRepairToDo()
		})
	}
}

// Seven such lists would make a census that is complete, and lacks the host (R18).
func TestAListOfHostsDoesNotCountWhileAMissingObjectHidesOne(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}
	p.epochs(b.Enroll("web-1", 1), 10)
	b.loseObjects(p)
	b.start(all...)
	b.ready(all...)

	var mark wire.Mark
	b.must(b.operator().Ask(t.Context(), 1, &wire.AskHeads{}, func(f wire.Frame) error {
		if f.Kind == wire.KindMark {
			return f.Decode(&mark)
		}
		var listed wire.Listed
		err := f.Decode(&listed)
		if len(listed.Outline.Spans) > 0 {
			t.Error("the server lists what it has lost")
		}
		return err
	}))
	if mark.State != chain.Starting {
		t.Errorf("the server vouches for a list without the host, as %v", mark.State)
	}
}

// What is left of the revoked life is old. A cut of all of it would take the young epoch too (R33).
func TestNothingIsCutOfALifeThatAwaitsAnObject(t *testing.T) {
	b := newBench(t)
	old, young := &past{b: b}, &past{b: b}
	h, other := b.Enroll("web-1", 1), b.Enroll("web-2", 1)
	old.epochs(h, 100, 99)
	young.epochs(h, 10)
	kept := old.epochs(other, 100, 99)[1]
	b.amendBeforeStart(func(c *trust.Cluster) { c.Revoked = []trust.Key{h.Enrollment.Link} })
	b.loseObjects(young)
	for i := range all {
		old.write(i)
	}
	b.start(all...)
	b.levelButForObjects(all[:7]...)
	for _, i := range all[7:] {
		b.level(i)
	}

	plan, _ := b.plan()
	wantCut(t, plan, h, nil)
	wantCut(t, plan, other, kept)
}

// defaultPeriod leaves a server to ask about what it awaits as often as it does in production.
const defaultPeriod time.Duration = 0

// loseLastEpoch has all servers hold a host's first epoch, and only some its second. Some of those lose
// their objects before repair has spread it. It returns once all are up, and have repaired the first.
//
// The losers ask about the second by themselves once in each period. With oneDay, only a question makes them ask.
func (b *bench) loseLastEpoch(holders, losers []int, period time.Duration) chain.Stream {
	p, h := &past{b: b}, b.Enroll("web-1", 1)
	p.epochs(h, 10)
	p.epoch(h, daysAgo(9), holders)
	url, folder := b.startS3()
	after := time.Millisecond
	b.tune = func(i int, c *server.Config) {
		c.Store.Remote = store.Remote{URL: fmt.Sprint(url, "/", i), AccessKey: "tester", SecretKey: "not-a-secret", After: after}
		c.AskAboutAwaitedEvery = period
	}
	for i := range all {
		p.write(i)
	}
	b.start(losers...)
	for _, i := range losers {
		b.eventually("all has moved", func() bool { return b.servers[i].RemoteBytes() > 0 })
		b.stop(i)
		b.must(os.RemoveAll(filepath.Join(folder, fmt.Sprint(i))))
	}
	after = oneDay
	b.start(all...)
	for _, i := range losers {
		b.eventually("the first epoch is repaired", func() bool { return b.servers[i].RepairedEntries() > 0 })
	}
	mayBeSaved := len(holders) >= disperse.Needed
	for i := range all {
		switch {
		case slices.Contains(losers, i):
			b.levelButForObjects(i)
		case mayBeSaved && !slices.Contains(holders, i):
			b.levelButForObjects(i)
			b.eventually("a server that lacks the epoch is out of the margin", func() bool { return b.servers[i].Status().Unsettled > 0 })
		default:
			b.level(i)
		}
	}
	return h.Stream()
}

// R18. Three servers had the last epoch, so it was never saved. Two have lost their objects.
func TestAServerTestifiesAgainOnceSevenPeersDenyWhatALostObjectHad(t *testing.T) {
	b := newBench(t)
	b.loseLastEpoch(all[:3], all[:2], oneDay)
	for i := range 2 {
		b.eventually("its statements count", func() bool { return b.stateFor(i, "web-1") == chain.Ready })
	}
}

// R18. Four servers had the last epoch, so it was saved if three of the others lie. Two have lost their
// objects, and seven peers of each then show nothing of it. But one of those awaits it too.
func TestAServerGoesOnAwaitingWhatFourMayHaveHeld(t *testing.T) {
	b := newBench(t)
	id := b.loseLastEpoch(all[:4], all[:2], oneDay)
	for i := range 2 {
		b.servers[i].StopAwaitingUnsaved(id)
		if state := b.stateFor(i, "web-1"); state != chain.Starting {
			t.Errorf("server %d denies an epoch that may have been saved, as %v", i, state)
		}
	}
}

// Each of two servers that await the same batch asks the other for a statement. If that set off
// the other's asking, one question would keep all ten servers busy for as long as they run.
func TestServersThatAwaitTheSameBatchDoNotAskForEver(t *testing.T) {
	b := newBench(t)
	var asked atomic.Int64
	b.stories = map[int]*hostile.Story{9: {Instead: func(_ int, question wire.Message) []wire.Message {
		if _, isForStatement := question.(*wire.AskStatement); isForStatement {
			asked.Add(1)
		}
		return nil
	}}}
	id := b.loseLastEpoch(all[:4], all[:2], oneDay)
	const askings, statementsOfEach = 5, 2
	for range askings {
		b.servers[0].StopAwaitingUnsaved(id)
	}
	time.Sleep(time.Second)
	if asked := asked.Load(); asked > askings*statementsOfEach {
		t.Errorf("a peer has been asked for %d statements", asked)
	}
}

// R18 and R24. This is the last two tests with the default period, and with nobody but the servers asking.
func TestServersThatAskByThemselvesGoOnAwaitingWhatFourMayHaveHeld(t *testing.T) {
	const period, losers, statementsOfEach = 10 * time.Second, 2, 2
	b := newBench(t)
	var asked atomic.Int64
	b.stories = map[int]*hostile.Story{9: {Instead: func(_ int, question wire.Message) []wire.Message {
		if _, isForStatement := question.(*wire.AskStatement); isForStatement {
			asked.Add(1)
		}
		return nil
	}}}
	began := time.Now()
	b.loseLastEpoch(all[:4], all[:losers], defaultPeriod)
	b.eventually("both ask", func() bool { return asked.Load() > statementsOfEach })
	time.Sleep(time.Second)

	statements := asked.Load()
	askings := losers * int64(time.Since(began)/period)
	if statements > askings*statementsOfEach {
		t.Errorf("a peer has been asked for %d statements in %v", statements, time.Since(began))
	}
	for i := range losers {
		if status := b.servers[i].Status(); status.State == chain.Ready && status.Unsettled == 0 {
			t.Errorf("server %d lacks an epoch that may have been saved, and counts towards the margin", i)
		}
		if state := b.stateFor(i, "web-1"); state != chain.Starting {
			t.Errorf("server %d denies an epoch that may have been saved, as %v", i, state)
		}
	}
}

// A server that goes on awaiting a batch asks again by itself, since a peer may have been down. It rests in between.
func TestAServerRestsBeforeItAsksAgainAboutWhatItAwaits(t *testing.T) {
	const period, statementsOfEach = 5 * time.Second, 2
	b := newBench(t)
	var asked atomic.Int64
	b.stories = map[int]*hostile.Story{9: {Instead: func(_ int, question wire.Message) []wire.Message {
		if _, isForStatement := question.(*wire.AskStatement); isForStatement {
			asked.Add(1)
		}
		return nil
	}}}
	b.loseLastEpoch(all[:4], all[:1], period)
	b.eventually("it asks", func() bool { return asked.Load() > 0 })

	began, before := time.Now(), asked.Load()
	time.Sleep(2*period - time.Second)
	meanwhile := asked.Load() - before
	askings := 2 + int64(time.Since(began)/period) // one may have been under way
	if meanwhile > askings*statementsOfEach {
		t.Errorf("a peer has been asked for %d statements in %v", meanwhile, time.Since(began))
	}
	b.eventually("it asks again", func() bool { return asked.Load() > statementsOfEach })
}

// R24. All ten had saved the host's epoch, and seven have lost their objects. Three holders are too few to set
// repair going. An operator who is told that all is whole may replace their disks, or delete the right bucket.
func TestAServerThatAwaitsAnObjectIsOutOfTheMargin(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}
	p.epochs(b.Enroll("web-1", 1), 10)
	b.loseObjects(p)
	b.start(all...)
	b.eventually("repair has nothing left to do", func() bool { return !slices.ContainsFunc(b.servers[:], (*server.Server).HasRepairToDo) })

	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		for i := range 7 {
			if status := b.servers[i].Status(); status.State == chain.Ready && status.Unsettled == 0 {
				t.Fatalf("server %d lacks a saved epoch, and says that it holds all that was saved", i)
			}
		}
	}
}

// R24. As in the last test, but one of the three holders has a new disk. Only two peers list the epoch to it.
func TestANewDiskIsOutOfTheMarginWhileItsPeersAwaitWhatItLacks(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}
	p.epochs(b.Enroll("web-1", 1), 10)
	b.loseObjects(p)
	b.wipeWithItsBucket(9)
	b.start(all...)
	b.ready(all...)

	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if status := b.servers[9].Status(); status.State == chain.Ready && status.Unsettled == 0 {
			t.Fatal("the server holds nothing, and says that it holds all that was saved")
		}
	}
}

// R24. As in the last test, once the peers have said what they await.
func TestOnlyAServerThatLacksWhatItsPeersAwaitIsOutOfTheMargin(t *testing.T) {
	b := newBench(t)
	p := &past{b: b}
	p.epochs(b.Enroll("web-1", 1), 12, 11, 10)
	b.loseObjects(p)
	b.wipeWithItsBucket(9)
	b.start(all...)
	b.level(7)
	b.level(8)
	b.levelButForObjects(9)

	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if status := b.servers[9].Status(); status.State == chain.Ready && status.Unsettled == 0 {
			t.Fatal("the server holds nothing, and says that it holds all that was saved")
		}
	}
}

// R24. The missing objects had only the older part of a life, as is usual. Three servers hold all of it.
func TestAServerThatHoldsTheOldEpochsWhichItsPeersAwaitStaysInTheMargin(t *testing.T) {
	b := newBench(t)
	old, young := &past{b: b}, &past{b: b}
	h := b.Enroll("web-1", 1)
	old.epochs(h, slices.Repeat([]int{12}, 40)...)
	young.epochs(h, slices.Repeat([]int{10}, 40)...)
	b.loseObjects(old)
	for i := range all {
		young.write(i)
	}
	b.start(all...)
	b.levelButForObjects(all...)

	b.eventually("a server that holds everything says so", func() bool { return b.servers[9].Status().Unsettled == 0 })
}

// R24. Nobody asks about the host. The servers find out by themselves that its last epoch was never saved.
func TestAServerIsBackInTheMarginOnceAllThatItAwaitsIsRepairedOrWasNeverSaved(t *testing.T) {
	b := newBench(t)
	b.loseLastEpoch(all[:3], all[:2], defaultPeriod)
	for i := range 2 {
		b.eventually("it counts towards the margin", func() bool {
			status := b.servers[i].Status()
			return status.State == chain.Ready && status.Unsettled == 0
		})
	}
}

// R24. The servers list their buckets only now and then. So their statements say "ready", and it is
// the rebuild's own fetches that find the objects gone. Those may yet come back.
func TestTheFirstRebuildAfterObjectsGoMissingIsIncomplete(t *testing.T) {
	b := newBench(t)
	p, h := &past{b: b}, b.Enroll("web-1", 1)
	p.epochs(h, 10, 9)
	url, folder := b.startS3()
	b.tune = func(i int, c *server.Config) {
		c.Store.Remote = store.Remote{URL: fmt.Sprint(url, "/", i), AccessKey: "tester", SecretKey: "not-a-secret", After: time.Millisecond}
	}
	p.start(all...)
	for i := range all {
		b.eventually("all has moved", func() bool { return b.servers[i].RemoteBytes() > 0 })
	}
	for i := range 7 {
		b.must(os.RemoveAll(filepath.Join(folder, fmt.Sprint(i))))
	}

	_, report := b.validEntries(h)
	if report.Verdict != rebuild.Incomplete {
		t.Errorf("the host is %v: %+v", report.Verdict, report.Findings)
	}
}
