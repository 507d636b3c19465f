//go:build integration

package test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

var (
	firstHistorySeed = flag.Uint64("history-seed", 1, "the first seed of TestHistoriesOfFollowedLogs")
	historySeeds     = flag.Uint64("history-seeds", 2, "how many seeds it plays, of 400 histories each")
)

// R25. Each seed gives a hundred logs a history of writing, flushing, reopening, rotation and removal. It is played
// by name and by pattern, with pauses of the emitter, and again with stops and kills as well.
//
// A log must come back exactly as it was written, unless one of its files was removed and a finding says that lines
// may be lost. Without a removal, it may have one only if there were stops, and only one that claims no observation.
func TestHistoriesOfFollowedLogs(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*emitRig){}
	for n := range *historySeeds {
		for _, way := range []string{"name", "pattern"} {
			for _, faults := range []string{"pauses", "stops"} {
				p := historyPlay{seed: *firstHistorySeed + n, byPattern: way == "pattern", hasStops: faults == "stops"}
				tests[fmt.Sprint("seed-", p.seed, "-", way, "-", faults)] = p.play
			}
		}
	}
	runOnHosts(t, tests)
}

// A modelLog has one writer with a buffer, and knows what that has written.
type modelLog struct {
	r       *emitRig
	random  *rand.Rand
	folder  string
	naming  string // of a rotated file, from its number
	shifts  bool   // the newest rotated file is number 1
	creates bool   // a rotation makes the next file
	removes bool   // files may be removed

	file       *os.File
	buffer     string
	rotations  int
	hasRemoved bool
	written    []string
	history    []string
}

func newModelLog(r *emitRig, seed uint64, n int) *modelLog {
	random := rand.New(rand.NewPCG(seed, uint64(n)+1))
	namings := []string{"app.log.%d", "app.%d.log", "old/app.log.%d", "app.log-202701%02d", "app-2027-01-%02d.log", "old/app.log-202701%02d"}
	naming := random.IntN(len(namings))
	l := &modelLog{
		r: r, random: random, folder: fmt.Sprintf("logs/guest%d/", n),
		naming: namings[naming], shifts: naming < 3, creates: random.IntN(2) == 0, removes: random.IntN(4) == 0,
	}
	r.makeFolder(l.folder + "old")
	l.reopen()
	l.write()
	l.flush(len(l.buffer))
	return l
}

func (l *modelLog) path() string { return l.r.path(l.folder + "app.log") }

func (l *modelLog) rotated(n int) string { return l.r.path(l.folder + fmt.Sprintf(l.naming, n)) }

func (l *modelLog) record(event ...any) { l.history = append(l.history, fmt.Sprint(event...)) }

func (l *modelLog) step() {
	switch choice := l.random.IntN(20); {
	case choice < 8:
		l.write()
		l.flush(l.random.IntN(len(l.buffer) + 1))
	case choice < 12:
		l.reopen()
	case choice < 15 && l.rotations < 10:
		l.rotate()
	case choice == 15 && l.removes:
		path := []string{l.path(), l.rotated(1), l.rotated(l.rotations)}[l.random.IntN(3)]
		if os.Remove(path) == nil {
			l.hasRemoved = true
			l.record("remove ", strings.TrimPrefix(path, l.r.path(l.folder)))
		}
	}
}

// write begins each line with another character. A file that has only what another begins with would pass for its backup.
func (l *modelLog) write() {
	line := fmt.Sprintf("%c:%d", '!'+len(l.written)%90, len(l.written))
	l.written = append(l.written, line)
	l.buffer += line + "\n"
}

func (l *modelLog) flush(size int) {
	if size == 0 {
		return
	}
	_, err := l.file.WriteString(l.buffer[:size])
	must(l.r, err)
	l.record(l.buffer[:size])
	l.buffer = l.buffer[size:]
}

func (l *modelLog) reopen() {
	l.flush(len(l.buffer))
	next := l.r.keepOpen(l.folder + "app.log")
	l.file.Close()
	l.file = next
	l.record("reopen")
}

func (l *modelLog) rotate() {
	if _, err := os.Stat(l.path()); err != nil {
		return
	}
	l.rotations++
	number := l.rotations
	for ; l.shifts && number > 1; number-- {
		os.Rename(l.rotated(number-1), l.rotated(number)) // it may have been removed
	}
	must(l.r, os.Rename(l.path(), l.rotated(number)))
	if l.creates {
		l.r.appendTo(l.folder+"app.log", "")
	}
	l.record("rotate")
}

type historyPlay struct {
	seed                uint64
	byPattern, hasStops bool
}

func (p historyPlay) play(r *emitRig) {
	const count, steps = 100, 40
	var logs []*modelLog
	var flags []string
	for n := range count {
		logs = append(logs, newModelLog(r, p.seed, n))
		flags = append(flags, "--follow", logs[n].path())
	}
	pattern := r.path("logs/*/app.log")
	if p.byPattern {
		flags = []string{"--follow", pattern}
	}
	r.start(flags...)
	r.untilSaved(count)

	random := rand.New(rand.NewPCG(p.seed, 0))
	each := func(do func(*modelLog)) {
		for _, l := range logs {
			do(l)
		}
		time.Sleep(fileTick)
	}
	during := func(fault string) {
		each(func(l *modelLog) { l.record(fault, " (") })
		for range 1 + random.IntN(8) {
			each((*modelLog).step)
		}
		time.Sleep(300 * time.Millisecond)
		each(func(l *modelLog) { l.record(")") })
	}
	for range steps {
		switch choice := random.IntN(20); {
		case choice == 0 && p.hasStops:
			r.stop()
			during("stop")
			r.start(flags...)
		case choice == 1 && p.hasStops:
			r.kill()
			during("kill")
			r.start(flags...)
		case choice <= 2:
			r.betweenTwoLooks(func() { during("pause") })
		case choice == 3:
			time.Sleep(1500 * time.Millisecond)
		default:
			each((*modelLog).step)
			time.Sleep(50 * time.Millisecond)
		}
	}
	each(func(l *modelLog) {
		l.reopen()
		l.written, l.buffer = append(l.written, "the end"), "the end\n"
		l.flush(len(l.buffer))
	})
	r.until("the end of every log", func() bool {
		time.Sleep(500 * time.Millisecond)
		return bytes.Count(labtest.Rebuild(r, r.c, r.host, "--format", "raw").Stdout, []byte("the end")) >= count
	})
	r.stop()
	p.judge(r, logs, pattern)
}

func (p historyPlay) judge(r *emitRig, logs []*modelLog, pattern string) {
	entries := r.entriesByLog()
	_, report := r.rebuilt(0, 5)
	alarms, hasCause := map[string][]rebuild.Trouble{}, map[string]bool{}
	for _, f := range r.sourceFindings(report) {
		if f.Trouble != rebuild.SourceUnreadable { // which tells of a delay, and excuses nothing
			alarms[f.Source] = append(alarms[f.Source], f.Trouble)
			hasCause[f.Source] = hasCause[f.Source] || f.Cause != ""
		}
	}
	for _, l := range logs {
		source := "follow " + l.path()
		isExcused := l.hasRemoved && len(alarms[source])+len(alarms["follow "+pattern]) > 0 && !l.isRepeatedIn(entries[source])
		isWrong := !slices.Equal(entries[source], l.written) && !isExcused
		isFalseAlarm := len(alarms[source]) > 0 && !l.hasRemoved && (!p.hasStops || hasCause[source])
		if !isWrong && !isFalseAlarm {
			continue
		}
		said := slices.DeleteFunc(strings.Split(r.text("emit.log"), "\n"), func(line string) bool { return !strings.Contains(line, l.folder) })
		r.Errorf("%s (%s, create %v) has %s with the findings %q\nafter %q\n%s",
			l.folder, l.naming, l.creates, entries[source], alarms[source], l.history, strings.ReplaceAll(strings.Join(said, "\n"), r.dir, ""))
	}
}

// isRepeatedIn reports whether got has any of the log's lines twice, which no removal explains.
func (l *modelLog) isRepeatedIn(got []string) bool {
	for i, line := range got {
		if slices.Contains(l.written, line) && slices.Contains(got[:i], line) {
			return true
		}
	}
	return false
}
