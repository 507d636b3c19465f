package images

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/rebuild"
)

// An Image names the folders of one server.
type Image struct {
	Keys, Data string
	Disks      []string
}

// InFolders returns the image with an identity folder, a data folder, and any disks, in that order.
func InFolders(folders []string) Image {
	return Image{Keys: folders[0], Data: folders[1], Disks: folders[2:]}
}

func (i Image) folders() []string { return append([]string{i.Keys, i.Data}, i.Disks...) }

func (i Image) String() string { return i.Keys + "," + i.Data }

// A Request says which images to open, and what for.
type Request struct {
	ClusterFile string
	Images      []Image
	// Since and Until are the period that will be asked about. Either may be zero.
	Since, Until time.Time
	// Patience is the least time that the last three images get to open.
	Patience time.Duration
	// Warn is told of whatever keeps an image from counting. It is called by one goroutine at a time.
	Warn func(format string, args ...any)
}

// A Set is the images that are open.
type Set struct {
	Investigator *rebuild.Investigator
	Servers      []int // whose images they are, in order
	// End is the time up to which seven of them reach, or all if there are fewer. It is zero if they do not show one.
	End time.Time

	request  Request
	started  []*process
	serving  []*process // in the order of their servers
	warning  sync.Mutex
	disputed map[chain.Stream]bool // under warning
}

// Open fails unless four images open. An intruder can spoil an image so that it does not, so each
// such is only left out. A name that leads to no folder is a slip, and an error.
func Open(ctx context.Context, r Request) (*Set, error) {
	given, err := identity.LoadCluster(r.ClusterFile)
	if err != nil {
		return nil, err
	}
	for _, image := range r.Images {
		if err := image.checkFolders(); err != nil {
			return nil, err
		}
	}
	set := &Set{request: r, disputed: map[chain.Stream]bool{}}
	if err := set.open(ctx, given); err != nil {
		set.killAll()
		return nil, err
	}
	return set, nil
}

func (s *Set) open(ctx context.Context, given *trust.Cluster) error {
	for _, image := range s.request.Images {
		p, err := start(image)
		if err != nil {
			return err
		}
		s.started = append(s.started, p)
	}
	heard := s.hear(ctx, s.started, func(p *process) error { return p.ask(lookOrder{Cluster: given.Marshal()}, &p.kept) })
	cluster := chooseCluster(given, heard)
	if given.Supersedes(cluster) {
		s.warn("some images are from before a re-keying, so version %d of the cluster file is used: what the authority has ordered since is not applied", cluster.Version)
	}
	purged := purgedSince(cluster, given, heard)
	if len(purged) > 0 {
		s.warn("the authority has purged entries of %.300s since version %d of the cluster file: the images still give those, and no verdict on such a host",
			strings.Join(purged, ", "), cluster.Version)
	}
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	order := openOrder{Cluster: cluster.Marshal(), Holds: joinHolds(cluster, heard).Marshal(), Reader: trust.PublicKey(key)}
	heard = s.hear(ctx, heard, func(p *process) error { return p.ask(order, &p.opened) })
	if err := context.Cause(ctx); err != nil {
		return err
	}
	if s.serving, err = s.oneForEachServer(heard); err != nil {
		return err
	}
	if len(s.serving) < disperse.Needed {
		return fmt.Errorf("only %d images have opened: the entries take those of %d servers, and a verdict those of %d", len(s.serving), disperse.Needed, disperse.Quorum)
	}

	on := network{processes: map[string]*process{}}
	var signatures []trust.ImageSignature
	var ends []time.Time
	for _, p := range s.serving {
		p.tell(serveOrder{Counts: s.counts(p), ButNotFor: purged})
		s.Servers = append(s.Servers, p.server())
		signatures = append(signatures, p.opened.Signature)
		ends = append(ends, p.opened.End)
		on.processes[cluster.Servers[p.server()].Address] = p
	}
	slices.SortFunc(ends, time.Time.Compare)
	s.End = ends[max(0, len(ends)-disperse.Quorum)]
	grant := trust.GrantForImages(cluster, order.Reader)
	s.Investigator = rebuild.ConnectToImages(on, cluster, key, grant, signatures, s.warnOfDenied)
	return nil
}

// counts reports whether an image's word counts as that of a ready server.
//
// R16 has a server hear six peers, and fetch what four of them hold. An image can fetch nothing. But the
// rebuild hears all images out and takes their union, so it finds all that such a repair could have brought.
// No repair brings what came after all of them, so an image denies nothing of a period that it has not seen.
func (s *Set) counts(p *process) bool {
	r, end := &s.request, p.opened.End
	switch {
	case p.opened.MayHoldMore:
		p.fault = errors.New("it has files that could not be read yet, and may hold more than it shows")
	case r.Since.After(end) || r.Until.After(end.Add(server.ImageEndsWithin)):
		p.fault = fmt.Errorf("it shows nothing after %s, and a later time is asked about", DescribeEnd(end))
	default:
		return quorum.HeardEnough(len(s.serving))
	}
	s.warn("the image %s gives what it has, but does not testify: %v", p.image, p.fault)
	return false
}

// DescribeEnd words the end of an image, or of a set.
func DescribeEnd(end time.Time) string {
	if end.IsZero() {
		return "its servers' first start"
	}
	return end.UTC().Format(time.RFC3339)
}

// hear puts a question to some images side by side, and returns those that have answered.
//
// An honest image may have terabytes to list, so no fixed time would do. Once all but three
// have answered, which no three can put off, the others get as long again.
func (s *Set) hear(ctx context.Context, asked []*process, ask func(*process) error) (heard []*process) {
	type reply struct {
		from *process
		err  error
	}
	replies, began := make(chan reply, len(asked)), time.Now()
	for _, p := range asked {
		go func() { replies <- reply{from: p, err: ask(p)} }()
	}
	failures := map[*process]error{}
	var timeUp <-chan time.Time
	for isLate := false; len(failures) < len(asked) && !isLate; {
		select {
		case r := <-replies:
			failures[r.from] = r.err
			if len(failures) == max(1, len(asked)-disperse.Liars) {
				timeUp = time.After(max(time.Since(began), s.request.Patience))
			}
		case <-timeUp:
			isLate = true
		case <-ctx.Done():
			return nil
		}
	}
	for _, p := range asked {
		switch err, hasReplied := failures[p]; {
		case !hasReplied:
			s.leaveOut(p, fmt.Errorf("it has not opened in %s, long after the others", time.Since(began).Round(time.Second)))
		case err != nil:
			s.leaveOut(p, err)
		default:
			heard = append(heard, p)
		}
	}
	return heard
}

// oneForEachServer returns the images in the order of their servers. An intruder who has the keys of a server
// can put them into another image, and nothing says which is the true one. So neither counts.
func (s *Set) oneForEachServer(opened []*process) (alone []*process, err error) {
	for _, p := range opened {
		twin := slices.IndexFunc(opened, func(q *process) bool { return q != p && q.server() == p.server() })
		if twin < 0 {
			alone = append(alone, p)
			continue
		}
		other := opened[twin].image
		both := fmt.Errorf("%s and %s are both images of server %d: give only one of them", p.image.Data, other.Data, p.server())
		if isSameFolder(p.image.Keys, other.Keys) {
			return nil, both
		}
		s.leaveOut(p, both)
	}
	slices.SortFunc(alone, func(a, b *process) int { return a.server() - b.server() })
	return alone, nil
}

func isSameFolder(a, b string) bool {
	first, _ := os.Stat(a)
	second, _ := os.Stat(b)
	return os.SameFile(first, second)
}

func (s *Set) leaveOut(p *process, why error) {
	p.kill()
	p.fault = why
	s.warn("the image %s is left out: %v", p.image, why)
}

func (s *Set) warn(format string, args ...any) {
	s.warning.Lock()
	defer s.warning.Unlock()
	s.request.Warn(format, args...)
}

// mostDisputed bounds the warnings, since a registrar's thief can invent any number of lives.
const mostDisputed = 20

// warnOfDenied is for a registrar's life that some images hold, and too few to admit it (R51).
func (s *Set) warnOfDenied(life chain.Stream, namers disperse.Set) {
	s.warning.Lock()
	defer s.warning.Unlock()
	if s.disputed[life] || len(s.disputed) == mostDisputed {
		return
	}
	s.disputed[life] = true
	s.request.Warn("fewer than four images, those of servers %v, hold life %d of %s: either the others are older, or that life was never saved",
		slices.Collect(namers.All()), life.Life, life.Host)
}

// Unheard names the images whose word has not counted to the end.
func (s *Set) Unheard() string {
	var names []string
	for _, p := range s.started {
		if p.fault == nil && p.hasEnded() {
			s.leaveOut(p, p.whyEnded())
		}
		if p.fault != nil {
			names = append(names, p.image.String())
		}
	}
	return strings.Join(names, " and ")
}

// Close also closes the investigator.
func (s *Set) Close() error {
	defer s.killAll()
	return s.Investigator.Close()
}

// killAll waits a moment, so that the images can be unmounted. A process that is stuck on a failing disk would never end.
func (s *Set) killAll() {
	for _, p := range s.started {
		p.kill()
	}
	timeUp := time.After(endsWithin)
	for _, p := range s.started {
		select {
		case <-p.ended:
		case <-timeUp:
			return
		}
	}
}

func (i Image) checkFolders() error {
	for _, folder := range i.folders() {
		info, err := os.Stat(folder)
		if err != nil {
			return fmt.Errorf("%w: check the name, and that the image is mounted", err)
		}
		if !info.IsDir() {
			return fmt.Errorf("%s is not a folder: mount the image, and name the folders in it", folder)
		}
	}
	return nil
}
