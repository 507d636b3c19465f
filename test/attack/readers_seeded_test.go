package attack

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/watch"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
	"github.com/shardwitness/shardwitness/rebuild"
)

var historySeeds = flag.Uint64("history-seeds", 2, "how many histories a tail and a watcher are compared with a rebuild under")

// R39 and R55. Lives begin beside each other, clocks step, and the authority purges and cuts. Meanwhile
// a tail and a watcher are lied to, cut off, held up and started again.
func TestATailAndAWatcherTellWhatARebuildFinds(t *testing.T) {
	for seed := range *historySeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
				p := &play{site: s, random: rand.New(rand.NewPCG(seed, 39))}
				p.run(t)
			})
		})
	}
}

// A play is one history.
type play struct {
	*site
	random  *rand.Rand
	lives   []*playedLife
	feed    *feed
	watcher *keptWatcher
}

// A playedLife always has an open epoch, until it is over.
type playedLife struct {
	*host
	clockError time.Duration
	isOver     bool
	isTroubled bool   // its open epoch is
	keptFrom   uint32 // the epoch of its last cut
	firstNew   uint64 // the first number since the readers began
	oldEvents  int    // how many came before that
	events     []watch.Event
}

func (l *playedLife) setClock() { l.Now = time.Now().Add(l.clockError).UnixMicro() }

func (l *playedLife) note(kind watch.EventKind) {
	l.events = append(l.events, watch.Event{Host: l.name(), Life: l.Enrollment.Life, Kind: kind, At: verdict.TimeOf(l.Now)})
}

// nextEpoch ends the open one in some way.
func (l *playedLife) nextEpoch(t *testing.T, end chain.End) {
	if end != chain.More {
		l.batch(0, end)
	}
	l.begin()
	l.isTroubled = false
	switch end {
	case chain.Stop:
		l.note(watch.Restarted)
	case chain.More:
		l.note(watch.Crashed)
	}
	l.save(t)
	l.batch(1, chain.More)
}

func (p *play) beginLife(t *testing.T, name string) {
	number := uint32(1)
	for _, l := range p.lives {
		if l.name() == name {
			number++
		}
	}
	l := &playedLife{host: p.life(name, number), firstNew: 1}
	l.epoch(t, 1, chain.More)
	l.save(t)
	p.lives = append(p.lives, l)
}

func (p *play) run(t *testing.T) {
	p.startAll(t)
	for range 3 {
		p.beginLife(t, unique("web"))
	}
	for _, l := range p.lives {
		l.nextEpoch(t, chain.Stop)
		l.nextEpoch(t, chain.Turn)
		l.batch(0, chain.Turn)
		l.save(t)
		l.firstNew, l.oldEvents = l.Tip.NextSeq, len(l.events)
	}
	time.Sleep(time.Second)
	p.feed, p.watcher = p.newFeed(t), p.newKeptWatcher(t)
	if p.random.IntN(2) == 0 {
		p.cutOffReaders()
	}
	p.feed.start(t)
	p.watcher.look(t)
	time.Sleep(time.Second)
	for _, l := range p.lives {
		l.setClock()
		l.epoch(t, 1, chain.More)
		l.save(t)
	}

	for range 100 {
		time.Sleep(time.Duration(20+p.random.IntN(1000)) * time.Millisecond)
		if l := p.lives[p.random.IntN(len(p.lives))]; !l.isOver {
			p.playHost(t, l)
		}
		p.playReaders(t)
	}

	p.feed.slowDown(0)
	p.tellReaders(everyone&^accomplices, nil)
	for range 3 {
		time.Sleep(watch.UsualInterval)
		p.watcher.look(t)
	}
	if lag := time.Since(p.feed.current.Status().CompleteUpTo); lag > 10*time.Second {
		t.Errorf("the tail says that it is %v behind", lag)
	}
	p.feed.end(t)
	honest := p.newInvestigator(t)
	defer honest.Close()
	for _, l := range p.lives {
		rebuilt := honest.rebuild(t, rebuild.Request{Host: l.name(), Life: l.Enrollment.Life})
		l.compareLines(t, slices.Concat(p.feed.linesByRun()...), rebuilt)
		l.compareEvents(t, p.watcher.events, rebuilt)
	}
}

func (p *play) playHost(t *testing.T, l *playedLife) {
	l.setClock()
	switch dice := p.random.IntN(100); {
	case dice < 30:
		l.batch(perBatch, chain.More)
	case dice < 45:
		l.nextEpoch(t, chain.Turn)
	case dice < 55:
		l.nextEpoch(t, chain.Stop)
	case dice < 65:
		l.nextEpoch(t, chain.More)
	case dice < 75 && !l.isTroubled:
		l.notes.Refused, l.isTroubled = 1, true
		l.batch(0, chain.More)
		l.note(watch.Trouble)
	case dice < 83:
		l.clockError = -time.Duration(p.random.IntN(2)) * 24 * time.Hour
	case dice < 89:
		p.beginLife(t, l.name())
	case dice < 94 && l.Epoch.Checkpoint.Epoch > 1:
		l.keptFrom, l.Now = l.Epoch.Checkpoint.Epoch, time.Now().UnixMicro() // a cut is dated by the servers
		p.publish(t, l.CutAt(l.Epoch.Checkpoint), everyone)
	case dice < 96:
		l.isOver, l.Now = true, time.Now().UnixMicro()
		p.publish(t, l.CutWhole(), everyone)
		p.beginLife(t, l.name())
	case dice >= 96:
		l.isOver = true
		p.beginLife(t, l.name())
		time.Sleep(time.Second)
		kept := max(l.keptFrom, 1)
		l.purge(t, kept+p.random.Uint32N(l.Epoch.Checkpoint.Epoch-kept+1))
	}
	if !l.isOver {
		l.save(t)
	}
}

func (p *play) playReaders(t *testing.T) {
	switch dice := p.random.IntN(100); {
	case dice < 20:
		p.watcher.look(t)
	case dice < 24:
		p.watcher.restart(t)
	case dice < 28:
		p.feed.end(t)
		p.feed.start(t)
	case dice < 36:
		p.feed.slowDown(time.Duration(p.random.IntN(2)) * 20 * time.Second)
	case dice < 40:
		p.cutOffReaders()
	case dice < 50:
		p.tellReaders(everyone&^accomplices, nil)
	case dice < 56:
		how := hostile.Hows[p.random.IntN(len(hostile.Hows))]
		for server := range accomplices.All() {
			p.tellReaders(servers(server), p.named(t, how, server))
		}
	}
}

func (p *play) tellReaders(which disperse.Set, story *hostile.Story) {
	p.feed.v.hears(which, story)
	p.tell(which, p.watcher.key, story)
}

func (p *play) cutOffReaders() {
	honest := slices.Collect((everyone &^ accomplices).All())
	p.tellReaders(servers(honest[p.random.IntN(4):][:4]...), down)
}

// compareLines demands each entry once and in order, or else a finding that names it. Only what a rebuild lacks may be named.
func (l *playedLife) compareLines(t *testing.T, lines []fedLine, rebuilt *outcome) {
	t.Helper()
	isTold := map[uint64]bool{}
	var findings []*rebuild.Finding
	last := l.firstNew - 1
	for _, line := range lines {
		switch {
		case line.Stream != l.Stream():
		case line.Finding != nil:
			findings = append(findings, line.Finding)
		case line.Seq <= last || line.Text != l.says(line.Seq):
			t.Errorf("%v: entry %d (%q) follows %d", l.Stream(), line.Seq, line.Text, last)
		default:
			isTold[line.Seq], last = true, line.Seq
		}
	}
	for seq := l.firstNew; seq < l.Tip.NextSeq; seq++ {
		isProven := slices.ContainsFunc(rebuilt.valid, func(e rebuild.Entry) bool { return e.Seq == seq })
		isNamed := slices.ContainsFunc(findings, func(f *rebuild.Finding) bool {
			return f.First <= seq && (f.Kind == rebuild.Purged || f.Kind == rebuild.Expired && seq <= f.Last)
		})
		if !isTold[seq] && (isProven || !isNamed) {
			t.Errorf("%v: the tail lacks entry %d, and has the findings %s. A rebuild is %v", l.Stream(), seq, asJSON(findings), rebuilt)
			break
		}
	}
	for _, want := range rebuilt.Findings {
		isFound := func(f *rebuild.Finding) bool { return f.Kind == want.Kind && f.First == want.First }
		if eventOf(&want) != "" && want.First > l.firstNew && !slices.ContainsFunc(findings, isFound) {
			t.Errorf("%v: the tail lacks %+v", l.Stream(), want)
		}
	}
}

func asJSON(findings []*rebuild.Finding) []byte {
	encoded, _ := json.Marshal(findings)
	return encoded
}

// eventOf returns what a watcher calls a finding, if anything.
func eventOf(f *rebuild.Finding) watch.EventKind {
	switch {
	case f.Kind == rebuild.Refused:
		return watch.Trouble
	case f.Kind == rebuild.Stopped && !f.Ongoing:
		return watch.Restarted
	case f.Kind == rebuild.OpenEnd && !f.Until.IsZero():
		return watch.Crashed
	}
	return ""
}

// compareEvents demands that each event was sealed since the watcher began, is told once, and that none of a rebuild's is missing.
func (l *playedLife) compareEvents(t *testing.T, all []watch.Event, rebuilt *outcome) {
	t.Helper()
	var told []watch.Event
	for _, event := range all {
		if event.Host != l.name() || event.Life != l.Enrollment.Life {
			continue
		}
		if slices.Contains(told, event) || !slices.Contains(l.events[l.oldEvents:], event) {
			t.Errorf("%v: the watcher tells of %+v, which is no news", l.Stream(), event)
		}
		told = append(told, event)
	}
	for _, want := range rebuilt.Findings {
		isFound := func(e watch.Event) bool {
			return e.Kind == eventOf(&want) && (e.Kind == watch.Trouble && e.At.Equal(want.Time) || e.At.Equal(want.Until))
		}
		if eventOf(&want) != "" && want.First > l.firstNew && !slices.ContainsFunc(told, isFound) {
			t.Errorf("%v: the watcher lacks %+v, and has %+v", l.Stream(), want, told)
		}
	}
}
