package operate

import (
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// statusCollector exports what the server would tell 'status', so that the
// alerts and the table agree.
type statusCollector struct{ server *server.Server }

func (c statusCollector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

func (c statusCollector) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("shardwitness_server_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	s := ownAnswer(c.server)
	gauge("info", "Which server this is, and its build.", 1, prometheus.Labels{"index": strconv.Itoa(c.server.Index()), "version": command.Version()})
	for state := chain.Starting; state <= chain.Ready; state++ {
		gauge("state", "1 for the state that the server is in.", command.OneIf(s.state() == state), prometheus.Labels{"state": state.String()})
	}
	gauge("cluster_version", "The version of the cluster file in force.", float64(s.ClusterVersion), nil)
	gauge("behind_entries", "Entries known to be on its peers and not yet here.", float64(s.BehindEntries), nil)
	gauge("seconds_to_go", "How long it expects to be behind. It is 0 if that is not known.", s.TimeToGo.Seconds(), nil)
	gauge("unsettled_streams", "Streams of which it may lack something that was saved.", float64(s.Unsettled), nil)
	gauge("unverified_bytes", "Bytes in files that it has yet to read again after a copy or a boot, or in a remote store that does not answer.", float64(s.UnverifiedBytes), nil)
	gauge("unrepaired_epochs", "Epochs with signed batches that too few peers would supply.", float64(s.Unrepaired), nil)
	gauge("disk_free_bytes", "Room left on the disk of the data folder.", float64(s.DiskFree), nil)
	gauge("disk_size_bytes", "The size of the disk of the data folder.", float64(s.DiskTotal), nil)
	gauge("seconds_since_compared", "The age of the comparison with its peers. It may lack what was saved since.", s.ComparedAgo.Seconds(), nil)
	gauge("holds_all", "1 while its indexes show all that was saved. It is confirmed if it also has no unverified bytes.", command.OneIf(s.isLevel(0)), nil)
	gauge("lacking", "1 while it knows that it lacks entries, or the keys to them.", command.OneIf(s.standing(0) == lacking), nil)
	gauge("refuses_reads", "1 while it cannot write to its log, and so opens nothing for investigators.", command.OneIf(s.account.RefusesReads), nil)
	gauge("lost_runs", "Runs of saved entries that it lacks and too few peers have, unless their loss was accepted.", float64(s.account.Lost), nil)
	gauge("seconds_unchecked", "How long its least recently checked bytes have gone unread.", s.account.UncheckedFor.Seconds(), nil)
	gauge("peers_detoured", "Peers that it reaches only through a third site.", float64(s.account.Detoured.Len()), nil)
	voting := s.voting
	gauge("writable", "1 while it knows of nothing that keeps it from giving receipts.", command.OneIf(s.checkWritable() == nil), nil)
	gauge("awaits_switch", "1 while its cluster has yet to be switched to agreement.", command.OneIf(!voting.Waits), nil)
	gauge("disk_full", "1 while it refuses writes for lack of room, or its disk hangs or cannot be written.", command.OneIf(s.DiskFull), nil)
	var inTrouble float64
	for _, d := range voting.Disks {
		disk := prometheus.Labels{"disk": strings.ToValidUTF8(d.Path, "?")}
		inTrouble += command.OneIf(d.NeedsOperator)
		gauge("data_disk_state", "1, for the state that a disk is in.", 1, prometheus.Labels{"disk": disk["disk"], "state": d.State})
		gauge("data_disk_free_bytes", "Room left on a disk.", float64(d.Free), disk)
		gauge("data_disk_size_bytes", "The size of a disk.", float64(d.Total), disk)
		gauge("data_disk_held_bytes", "Bytes in this server's segments on a disk.", float64(d.Held), disk)
		gauge("data_disk_lost_bytes", "Bytes in segments that a disk has lost since the start, and that are not wholly repaired.", float64(d.Lost), disk)
	}
	gauge("data_disks_in_trouble", "Disks that are away, cannot be written, or are needed and not named.", inTrouble, nil)
	gauge("data_disks_used_ratio", "How full the disks that take segments are together. It is 0 without any.", usedOfDisks(diskStatuses(voting.Disks)), nil)
}

// endsOfDelegations returns the end of each registrar that is not revoked. One that has run out stays, since nobody can enroll its hosts.
func endsOfDelegations(cluster *trust.Cluster) map[string]time.Time {
	ends := map[string]time.Time{}
	for _, r := range cluster.Registrars {
		if !cluster.IsRevoked(r.Key) {
			ends[r.Name] = r.Until
		}
	}
	return ends
}

// A server that has metrics asks all ten at this interval, and gives each so long to answer.
const (
	surveyEvery    = 15 * time.Second
	surveyPatience = 5 * time.Second
)

// exportMarginOfWrites works that margin out as 'status' does, until ctx ends. No rule of the alerts could try
// every set of failures. A server counts those that it cannot ask as failed, so the highest figure is the truest.
func exportMarginOfWrites(ctx context.Context, s *server.Server, registry prometheus.Registerer) {
	margin := prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "shardwitness_server_write_margin",
		Help: "How many more servers can fail with entries still being saved, as far as this server can see.",
	})
	margin.Set(-disperse.Quorum)
	registry.MustRegister(margin)
	client := wire.NewClient(s.Cluster(), s.Credentials())
	defer client.Close()
	asking := survey{asksVoting: true, timeout: surveyPatience}
	for ctx.Err() == nil {
		client.Adopt(s.Cluster())
		answers := make([]answer, disperse.Servers)
		asking.ask(ctx, client, answers, func(i int) bool { return i != s.Index() })
		answers[s.Index()] = ownAnswer(s)
		margin.Set(float64(marginOfWrites(s.Known(), answers)))
		select {
		case <-ctx.Done():
		case <-time.After(surveyEvery):
		}
	}
}
