package operate

import (
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
)

// statusCollector exports what the server would tell 'status', so that the
// alerts and the table agree.
type statusCollector struct{ server *server.Server }

func (c statusCollector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

func (c statusCollector) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("shardwitness_server_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	s := c.server.Status()
	gauge("info", "Which server this is, and its build.", 1, prometheus.Labels{"index": strconv.Itoa(c.server.Index()), "version": command.Version()})
	for state := chain.Starting; state <= chain.Ready; state++ {
		gauge("state", "1 for the state that the server is in.", command.OneIf(s.State == state), prometheus.Labels{"state": state.String()})
	}
	gauge("cluster_version", "The version of the cluster file in force.", float64(s.ClusterVersion), nil)
	gauge("behind_entries", "Entries known to be on its peers and not yet here.", float64(s.BehindEntries), nil)
	gauge("seconds_to_go", "How long it expects to be behind. It is 0 if that is not known.", s.TimeToGo.Seconds(), nil)
	gauge("unsettled_streams", "Streams of which it may lack something that was saved.", float64(s.Unsettled), nil)
	gauge("unverified_bytes", "Bytes in files that it has yet to read again, or in a remote store that does not answer.", float64(s.UnverifiedBytes), nil)
	gauge("unrepaired_epochs", "Epochs with signed batches that too few peers would supply.", float64(s.Unrepaired), nil)
	gauge("disk_free_bytes", "Room left on the disk of the data folder.", float64(s.DiskFree), nil)
	gauge("disk_size_bytes", "The size of the disk of the data folder.", float64(s.DiskTotal), nil)
	gauge("seconds_since_compared", "The age of the comparison with its peers. It may lack what was saved since.", s.ComparedAgo.Seconds(), nil)
	voting := c.server.Voting()
	gauge("writable", "1 while it counts towards the margin of writes.", command.OneIf(isWritable(&s, &voting)), nil)
	gauge("awaits_switch", "1 while its cluster has yet to be switched to agreement.", command.OneIf(!voting.Waits), nil)
	gauge("disk_full", "1 while it refuses writes for lack of room, or its disk hangs.", command.OneIf(s.DiskFull), nil)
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
