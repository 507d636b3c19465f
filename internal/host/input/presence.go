package input

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
)

// An intruder can stop what writes to an input, or take the input out of the configuration. So the
// spool remembers each input until the operator retires it, and whether it has had a lasting sender (R38).

// rosterPrefix marks an input among a host's positions. Alone, it says that the spool has such a roster.
const rosterPrefix = "input "

// silencePrefix marks the position that says for how long an input has been silent.
const silencePrefix = "silence "

// A standing is what the roster says of an input.
type standing byte

const (
	configured standing = iota + 1
	hadSender           // and should always have one
	missing             // a note has said that it is no longer configured
	keepsKeys           // of the roster itself: no request has been taken whose key the spool may lack without a note
)

// An Expectation says how long some inputs may be silent.
type Expectation struct {
	Input          string        // a name, a flag with its value, or only a flag
	LongestSilence time.Duration // zero if nothing at all is expected
}

// ParseExpectations reads settings such as "relp :2514=5m" and "follow /var/log/old.log=nothing".
func ParseExpectations(settings []string) (all []Expectation, _ error) {
	for _, setting := range settings {
		i := strings.LastIndexByte(setting, '=')
		if i <= 0 {
			return nil, fmt.Errorf("%q is not INPUT=DURATION or INPUT=nothing, such as 'relp :2514=5m'", setting)
		}
		expected := Expectation{Input: strings.TrimLeft(strings.TrimSpace(setting[:i]), "-")}
		if value := strings.TrimSpace(setting[i+1:]); value != "nothing" {
			var err error
			expected.LongestSilence, err = time.ParseDuration(value)
			if err != nil || expected.LongestSilence < time.Second {
				return nil, fmt.Errorf("%q needs a duration of a second or more, such as 5m, or the word nothing", setting)
			}
		}
		all = append(all, expected)
	}
	return all, nil
}

// specificity is zero unless e is for an input with one of the names, and highest if it is for that alone.
func (e Expectation) specificity(names ...string) int {
	kind, _, _ := strings.Cut(names[0], " ")
	switch {
	case slices.Contains(names, e.Input):
		return 2
	case e.Input == kind:
		return 1
	}
	return 0
}

// expectationOf returns the most specific expectation for an input with these names, and of equals the last.
func (c *Config) expectationOf(names ...string) (best Expectation, isGiven bool) {
	for _, e := range c.Expect {
		if e.specificity(names...) > 0 && e.specificity(names...) >= best.specificity(names...) {
			best, isGiven = e, true
		}
	}
	return best, isGiven
}

// checkExpectations refuses a longest silence for an input that is not there, since nothing would watch it.
func (s *Set) checkExpectations() error {
	for _, e := range s.config.Expect {
		isFor := func(name string) bool { return e.specificity(s.namesOf(name)...) > 0 }
		names := slices.Sorted(maps.Keys(s.adapters))
		if e.LongestSilence > 0 && !slices.ContainsFunc(names, isFor) {
			return fmt.Errorf("--expect names the input %q, and there are only %q", e.Input, names)
		}
	}
	return nil
}

// lastingName returns the name by which the next run knows an input. A port of 0 is another at each start.
func (s *Set) lastingName(name string) string {
	given := s.given[name]
	if strings.HasSuffix(given, ":0") || strings.HasSuffix(given, " 0") {
		return given
	}
	return name
}

// watchPresence sets up what is expected of each input, and seals which inputs of earlier runs are missing.
func (s *Set) watchPresence(host *emitter.Host, sinks map[string]*sink) {
	roster := s.readRoster(host)
	lacksKeys := mayLackKeys(host)
	hasAny := len(roster) > 0 || len(s.given) > 0
	var watched []string
	for name, out := range sinks {
		out.input.List()
		out.mayLackKeys = lacksKeys
		expected, isGiven := s.config.expectationOf(s.namesOf(name)...)
		if expected.LongestSilence > 0 {
			(*batching.Input)(out.input).ExpectAcrossRuns(expected.LongestSilence, silencePrefix+s.lastingName(name))
			watched = append(watched, silencePrefix+s.lastingName(name))
		}
		out.expectsNothing = isGiven && expected.LongestSilence == 0
		if s.adapters[name] == s.stdin {
			continue
		}
		lasting := s.lastingName(name)
		out.rosterName = lasting
		if s.takeOverResolvedName(host, roster, name) {
			out.mayLackKeys = true // a request is known by its listener's name
		}
		if roster[lasting] == hadSender && !out.expectsNothing {
			out.input.NeedSender()
		} else {
			s.remember(host, lasting, configured)
		}
		delete(roster, lasting)
	}
	for _, name := range slices.Sorted(maps.Keys(roster)) {
		if path, isFile := strings.CutPrefix(name, "follow "); isFile && s.following.given.patternOf(path) != "" {
			setStanding(host, name, 0) // a pattern goes on from its positions
			continue
		}
		s.reportMissing(host, name, roster[name])
	}
	forgetOtherSilences(host, watched)
	ofRoster := keepsKeys
	if lacksKeys {
		ofRoster = configured
	}
	if hasAny {
		setStanding(host, "", ofRoster) // if that fails, the next start reads the old positions again
	}
}

// takeOverResolvedName reports whether the roster has a listener under its resolvedName, as earlier releases
// and other spellings of its address have put it there. It then moves it to its own name.
func (s *Set) takeOverResolvedName(host *emitter.Host, roster map[string]standing, name string) bool {
	former := s.resolved[name]
	if former == name || roster[former] == 0 {
		return false
	}
	roster[name] = roster[former]
	delete(roster, former)
	s.remember(host, name, roster[name])
	setStanding(host, former, 0) // if that fails, the next start moves it again
	return true
}

// mayLackKeys reports whether a release that kept no keys may have taken requests for this spool, and no note says so
// yet. The first request with a key gets that note, so the position of any request shows that it is sealed.
func mayLackKeys(host *emitter.Host) bool {
	isOfListener := func(source string) bool {
		return takesRequests(strings.TrimPrefix(source, rosterPrefix)) || takesRequests(strings.TrimPrefix(source, "listener "))
	}
	isOfRequest := func(source string) bool { return strings.HasPrefix(source, requestPrefix) }
	sources := host.Sources()
	mayHaveTakenAny := host.FirstSeq() > 1 && slices.ContainsFunc(sources, isOfListener)
	return standingOf(host, "") != keepsKeys && mayHaveTakenAny && !slices.ContainsFunc(sources, isOfRequest)
}

// forgetOtherSilences drops those that this run could not see end.
func forgetOtherSilences(host *emitter.Host, watched []string) {
	for _, source := range host.Sources() {
		if strings.HasPrefix(source, silencePrefix) && !slices.Contains(watched, source) {
			host.SetPosition(source, nil) // if that fails, the next start tries again
		}
	}
}

// reportMissing seals once that an input is no longer configured, and then for as long as it is not retired.
func (s *Set) reportMissing(host *emitter.Host, name string, was standing) {
	if was != missing {
		once := host.Input(name + " (no longer configured)")
		once.Report(emitter.SourceLost, 0)
		once.Remove()
	}
	expected, isGiven := s.config.expectationOf(name, spelledAsFlag(name))
	if isGiven && expected.LongestSilence == 0 {
		s.config.Logger.Info("an input of an earlier run is retired", "retired", name)
		setStanding(host, name, 0) // if that fails, the next start misses the input again
		return
	}
	s.config.Logger.Warn("an input of an earlier run is no longer given: give it again, or retire it", "missing", name, "to_retire_it", "--expect '"+name+"=nothing'")
	s.remember(host, name, missing)
	gone := host.Input(name)
	gone.Missing()
	gone.List()
}

// spelledAsFlag returns how an operator has most likely given the listener of that name.
func spelledAsFlag(name string) string {
	if !strings.HasPrefix(name, "syslog ") {
		name = strings.NewReplacer(" tcp://", " ", " http://", " ").Replace(name)
	}
	return strings.Replace(name, "127.0.0.1:", ":", 1)
}

func (s *Set) readRoster(host *emitter.Host) map[string]standing {
	roster := map[string]standing{}
	if standingOf(host, "") == 0 {
		roster = s.rosterOfFormat2(host)
	}
	for _, key := range host.Sources() {
		if name, isInput := strings.CutPrefix(key, rosterPrefix); isInput && name != "" {
			roster[name] = standingOf(host, name)
		}
	}
	return roster
}

func (s *Set) remember(host *emitter.Host, name string, now standing) {
	if err := setStanding(host, name, now); err != nil {
		s.config.Logger.Warn("cannot remember an input, so a start without it would seal no note", "forgotten", name, "error", err)
	}
}

// standingOf returns zero for an input that is not on the roster. It passes by emitter.Host.Position,
// which would seal a note of its own after a change of spool.
func standingOf(host *emitter.Host, name string) standing {
	position := (*batching.Host)(host).Position(rosterPrefix + name)
	if len(position) == 0 {
		return 0
	}
	return standing(position[0])
}

// setStanding takes an input off the roster if it is given zero.
func setStanding(host *emitter.Host, name string, now standing) error {
	switch now {
	case standingOf(host, name):
		return nil
	case 0:
		return host.SetPosition(rosterPrefix+name, nil)
	}
	return host.SetPosition(rosterPrefix+name, []byte{byte(now)})
}

// ended is for an input that has come to its end, as a pipe does, while the emitter may run on for others.
func (s *sink) ended() {
	if !s.expectsNothing {
		s.input.NeedSender()
	}
}

// lastingSender counts a client that is meant to stay connected, as a syslog daemon is over
// RELP, until the result is called. From then on, a time without any is sealed.
func (s *sink) lastingSender() (left func()) {
	left = s.input.SenderCame()
	if s.expectsNothing {
		return left
	}
	s.input.NeedSender()
	setStanding(s.host, s.rosterName, hadSender) // if that fails, the next client tries again
	return left
}
