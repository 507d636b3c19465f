package input

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/emitter"
)

// StopTime bounds how long the inputs take to stop, if the emitter does not hold them up.
const StopTime = 2 * stallTime

// listenersStopTime is when, in a stop, the listeners hang up on all their clients. Any local
// user can be a client, and no input is read until the emitter has ended and started again.
const listenersStopTime = StopTime - 2*time.Second

// Config lists the inputs. An address without a host is on loopback.
type Config struct {
	Stdin      io.Reader // lines, if not nil
	Base64     bool      // each line of Stdin is an entry in base64
	Syslog     []string  // tcp://ADDR, udp://ADDR or unix://PATH
	RELP       []string
	OTLP       []string
	HTTP       []string // JSON lines
	Follow     []string // files and patterns
	Private    []string // folders whose files are never followed: the identity and the spool
	Journal    bool
	JournalDir string // implies Journal
	Expect     []Expectation
	FlushOn    Rule
	Rates      Rates
	Linger     time.Duration // the emitter's
	Logger     *slog.Logger
}

// Empty reports whether no input is listed.
func (c *Config) Empty() bool {
	return c.Stdin == nil && !c.Journal && c.JournalDir == "" &&
		len(c.Syslog)+len(c.RELP)+len(c.OTLP)+len(c.HTTP)+len(c.Follow) == 0
}

// An adapter reads one source.
type adapter interface {
	// run hands entries to out until the source ends, or until stop does and
	// what was already read has been dealt with. An error stops every input. It has
	// to show out.signs that it is alive, or it is sealed as held back.
	run(stop context.Context, out *sink) error
}

// A Set is the inputs of one emitter.
type Set struct {
	following *following
	config    Config
	stdin     *stdin
	catchUp   *catchUp
	adapters  map[string]adapter // by the name that messages use
	given     map[string]string  // the flag and the value of each, but for standard input
	resolved  map[string]string  // the name of each, with what its address leads to
}

// Open checks the configuration and starts to listen. It comes before the
// emitter is opened, so that a mistyped address does not cost an epoch.
func Open(c Config) (*Set, error) {
	s := &Set{config: c, adapters: map[string]adapter{}, given: map[string]string{}, resolved: map[string]string{}}
	if c.Stdin != nil {
		s.stdin = &stdin{r: c.Stdin, base64: c.Base64}
		s.adapters["stdin"] = s.stdin
	}
	s.following = newFollowing(&c)
	requests := new(requestBook)
	err := errors.Join(
		s.add("syslog", c.Syslog, listenSyslog),
		s.add("relp", c.RELP, listenRELP),
		s.add("otlp", c.OTLP, requests.listenOTLP),
		s.add("http", c.HTTP, requests.listenLines),
		s.add("follow", c.Follow, s.following.open),
	)
	if c.Journal || c.JournalDir != "" {
		err = errors.Join(err, s.add("journal", []string{c.JournalDir}, newJournal))
	}
	if err == nil {
		err = errors.Join(s.checkRates(), s.checkExpectations())
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// add opens the inputs of one kind. open also says where each really is.
func (s *Set) add(kind string, places []string, open func(string) (adapter, string, error)) error {
	for _, place := range places {
		a, at, err := open(place)
		if mayPass(err) {
			a = &awaitedListener{open: open, place: place, why: err}
		} else if err != nil {
			return fmt.Errorf("--%s %s: %w", kind, place, err)
		}
		name := kind + " " + at
		resolved := resolvedName(name)
		if s.adapters[name] != nil || slices.Contains(slices.Collect(maps.Values(s.resolved)), resolved) {
			return fmt.Errorf("--%s %s is given twice", kind, place)
		}
		s.resolved[name] = resolved
		s.adapters[name] = a
		s.given[name] = kind + " " + place
	}
	return nil
}

// namesOf returns all that a setting may call an input.
func (s *Set) namesOf(name string) []string {
	if s.adapters[name] == s.stdin {
		return []string{name}
	}
	return []string{name, s.given[name], s.resolved[name]}
}

// Run feeds the emitter's first host until every input has ended. When stop
// ends, the inputs take nothing new, but finish with what they had by then. When
// abort ends, they no longer wait for room or for saves either.
func (s *Set) Run(stop, abort context.Context, e *emitter.Emitter) error {
	running, done := context.WithCancel(abort)
	defer done()
	group, stop := errgroup.WithContext(stop)
	// Clients that are still owed an answer should not wait out the linger time.
	context.AfterFunc(stop, func() {
		for pause(running, grace/5) {
			e.Hosts()[0].Flush()
		}
	})
	// An input that is stuck outlasts abort, and the emitter's epochs go on turning meanwhile.
	watching, endWatches := context.WithCancel(context.WithoutCancel(abort))
	defer endWatches()
	listenersAbort, cutOff := context.WithCancel(abort)
	defer cutOff()
	context.AfterFunc(stop, func() {
		if pauseWhileSaving(running, e, listenersStopTime) {
			cutOff()
		}
	})
	sinks := map[string]*sink{}
	var resumers []*sink
	for name, a := range s.adapters {
		out := &sink{
			emitter: e, host: e.Hosts()[0], input: e.Hosts()[0].Input(name), abort: abort,
			rule: s.config.FlushOn, linger: s.config.Linger, log: s.config.Logger.With("input", name),
			largeMessages: make(chan struct{}, maxLargeMessages),
		}
		if s.isListener(a) {
			out.abort = listenersAbort
		}
		if _, keepsPosition := a.(resumer); keepsPosition {
			resumers = append(resumers, out)
		}
		out.input.DeclareRate(s.config.Rates.of(s.namesOf(name)))
		sinks[name] = out
	}
	s.catchUp = newCatchUp(stop, abort, resumers)
	s.watchPresence(e.Hosts()[0], sinks)
	s.reportPositionsLeftBehind(e.Hosts()[0], sinks)
	forgetTracesOfEarlierReleases(e.Hosts()[0])
	s.takeFirstSights(stop, e.Hosts()[0])
	order := newStopOrder(stop, sinks)
	for name, a := range s.adapters {
		out := sinks[name]
		out.log.Info("reading")
		stop := order.stopOf(name)
		group.Go(func() error {
			defer order.ended(name)
			endWatch := out.watchForDelays(watching, stop)
			var err error
			switch {
			case s.isListener(a):
				err = a.run(stop, out)
			case out.catchUp != nil:
				err = untilStuck(stop, out, func() error { return a.run(out.catchUp.over, out) })
				out.catchUp.done(out) // one that has failed gets its note below
			default:
				err = untilStuck(stop, out, func() error { return a.run(stop, out) })
			}
			if stop.Err() == nil {
				endWatch() // an input that was told to stop stays watched while others hold up the emitter's stop
				if len(s.adapters) > 1 {
					out.ended()
				}
			}
			if err != nil && abort.Err() == nil {
				out.input.Report(emitter.SourceUnreadable, 0)
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	err := group.Wait()
	<-s.catchUp.over.Done()
	s.catchUp.sealLastGap()
	order.noteEarlyEnds(sinks)
	if s.stdin != nil && s.stdin.hasGoneOn() {
		sinks["stdin"].input.Report(emitter.SourceLost, 0)
	}
	return err
}

func (s *Set) isListener(a adapter) bool {
	_, keepsPosition := a.(resumer)
	return !keepsPosition && a != s.stdin
}

var errStuck = errors.New("it is stuck, perhaps on a file system that hangs, and the emitter has stopped without it")

// untilStuck runs an input that reads files. A call to a file system that hangs cannot be
// ended, so a stop leaves the input behind once it has done nothing for stuckLooks. If it wakes,
// it finds the emitter closed. Its position is that of its last entry, as after a kill.
func untilStuck(stop context.Context, out *sink, run func() error) error {
	ended := make(chan error, 1)
	go func() { ended <- run() }()
	select {
	case err := <-ended:
		return err
	case <-stop.Done():
	}
	for looks := 0; looks < stuckLooks; looks++ {
		select {
		case err := <-ended:
			return err
		case <-time.After(lookEvery):
		}
		// The watch for delays takes no more signs once stop has ended.
		l := out.look()
		if !l.lifeless || l.waiting || l.handedOver > 0 {
			looks = 0
		}
	}
	return errStuck
}

// Waiting returns for how long lines read from standard input have been waiting for room.
func (s *Set) Waiting() time.Duration {
	if s.stdin == nil {
		return 0
	}
	return s.stdin.waiting()
}

// UnfitLines returns how many lines of standard input could not be entries, once Run has returned.
func (s *Set) UnfitLines() int {
	if s.stdin == nil {
		return 0
	}
	return int(s.stdin.unfit.Load())
}

// LeftStdinUnread reports whether standard input has more than was read, once Run has returned.
func (s *Set) LeftStdinUnread() bool { return s.stdin != nil && s.stdin.isLeftUnread() }

// LeftFilesUnread reports whether a file or a journal was not read as far as it went at the stop, once Run has returned.
func (s *Set) LeftFilesUnread() bool { return s.catchUp.hasFailed.Load() }

// Close releases the sockets.
func (s *Set) Close() {
	for _, a := range s.adapters {
		if c, ok := a.(io.Closer); ok {
			c.Close()
		}
	}
}

// pauseWhileSaving is pause, but does not count the time in which the emitter saves nothing.
// What has been read is worth waiting out an outage for, and the caller has a timeout for that.
func pauseWhileSaving(ctx context.Context, e *emitter.Emitter, d time.Duration) bool {
	for d > 0 {
		began := time.Now()
		if !pause(ctx, grace/5) {
			return false
		}
		stats := e.Stats()
		isStuck := stats.DiskFull || min(stats.OldestUnsaved, time.Since(stats.LastSave)) > lookEvery
		if !isStuck {
			d -= time.Since(began)
		}
	}
	return true
}

// pause waits for d, and reports false if ctx ended first.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
