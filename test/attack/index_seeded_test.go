//go:build slow

package attack

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

var indexSeeds = flag.Uint64("index-seeds", 2, "how many schedules a search with an index is compared with a scan under")

// R56. Real emitters write for hours, stop, crash, lose entries, are reinstalled and backdate. Three servers
// lie to the indexer and to the searches, and files of the index are damaged.
func TestASearchWithAnIndexAnswersAsAScanDoes(t *testing.T) {
	for seed := range *indexSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) { compareIndexWithScan(t, s, seed) })
		})
	}
}

const hoursCompared = 6

var (
	indexedInputs = []string{"stdin", "syslog tcp://a", "follow /var/log/a.log"}
	needles       = []string{"mallory", "203.0.113.66", "evil.example", "trudy"}
)

func compareIndexWithScan(t *testing.T, s *site, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 56))
	h := s.beginHistory(t, hoursCompared*time.Hour+15*time.Minute)
	x := h.newIndexer(t)
	var hosts []*computer
	for i := range 5 {
		hosts = append(hosts, h.newComputer(t, fmt.Sprint("web-", i)))
	}
	amongLiars := func() *investigator {
		v := s.newInvestigator(t)
		t.Cleanup(func() { v.Close() })
		how := hostile.Hows[random.IntN(len(hostile.Hows))]
		for server := range accomplices.All() {
			v.hears(servers(server), s.named(t, how, server))
		}
		return v
	}

	first, end := h.first, h.hour(hoursCompared)
	anyTime := func() time.Time { return first.Add(time.Duration(random.Int64N(int64(h.now().Sub(first))))) }
	for indexedAt := h.now(); h.now().Before(end); {
		if random.IntN(4) == 0 {
			h.leap(time.Duration(50_000+random.IntN(9_000)) * time.Millisecond)
		}
		c := hosts[random.IntN(len(hosts))]
		input := indexedInputs[random.IntN(len(indexedInputs))]
		needle := needles[random.IntN(len(needles))]
		switch dice := random.IntN(1000); {
		case dice < 12:
			c.log(t, input, fmt.Sprintf(`{"message":"seen\t%s"}`, needle))
		case dice < 20:
			c.stop(t)
		case dice < 23:
			c.crash()
		case dice < 28:
			c.start(t).Refused(2)
		case dice < 33:
			c.input(t, input).Report(emitter.SourceCut, 0)
		case dice < 38:
			c.input(t, input).Report(emitter.SourceUnreadable, random.Uint64N(600))
		case dice < 39:
			c.stop(t)
			c.reinstall(t)
		case dice < 40:
			c.crash()
			s.amend(t, everyone, func(file *trust.Cluster) { file.Revoked = append(file.Revoked, c.link) })
			c.reinstall(t)
		case dice < 41:
			c.sealAt(t, anyTime(), "backdated "+needle)
		case dice < 60 && h.now().Sub(indexedAt) > time.Hour:
			x.index(t, amongLiars(), first)
			indexedAt = h.now()
		default:
			c.log(t, input, fmt.Sprint("all is well in request r", random.Int()))
		}
	}
	for _, c := range hosts {
		c.start(t)
	}
	h.leapTo(t, end.Add(6*time.Minute))
	x.index(t, amongLiars(), first)
	hosts[0].sealAt(t, anyTime(), "backdated after indexing: "+needles[0])
	for h.lag.Load() > 0 {
		h.leap(55 * time.Second)
	}

	var unread uint64
	for n := range 16 {
		if n == 12 {
			files := x.files(t)
			check(t, x.disk.Remove(files[1]))
			damaged, err := durable.ReadFile(x.disk, files[3])
			check(t, err)
			damaged[random.IntN(len(damaged))] ^= 1
			check(t, durable.WriteFile(x.disk, files[3], damaged))
		}
		since := []time.Time{{}, first, first.Add(time.Hour), first.Add(2 * time.Hour), first.Add(time.Duration(random.IntN(120)) * time.Minute)}[random.IntN(5)]
		until := []time.Time{{}, end.Add(-time.Microsecond), end.Add(-time.Hour), end.Add(-time.Duration(random.IntN(120)) * time.Minute)}[random.IntN(4)]
		q := asking(since, until, append([]string{"absent"}, needles[:random.IntN(3)]...)...)
		q.Context = random.IntN(2) * random.IntN(60)
		q.Sources = [][]string{nil, nil, {"follow"}, {"stdin", "relp"}}[random.IntN(4)]
		unread += x.compare(t, amongLiars(), q).Index.Unread
	}
	if unread == 0 {
		t.Error("the index has spared no reading")
	}
	t.Log(unread, "entries were left unread")
}
