package search

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file joins the folders of one question. Whatever is known to be missing among them is a blind spot.

// Merge joins the slices of one cluster's search.
func Merge(dirs ...string) (*Outcome, error) {
	parts, err := readParts(dirs)
	if err != nil {
		return nil, err
	}
	missing, err := checkSlices(parts)
	if err != nil {
		return nil, err
	}
	o := newOutcome(parts...)
	o.Report.Slice = fleet.Slice{}
	if missing != "" {
		o.Report.addUnknownHosts(missing)
	}
	return o, nil
}

// MergeClusters joins the searches of all the clusters of a fleet, each of which may have slices.
// Two clusters can have hosts of one name, so the outcome calls each host HOST@CLUSTER.
func MergeClusters(clusters []*trust.Cluster, dirs ...string) (*Outcome, error) {
	parts, err := readParts(dirs)
	if err != nil {
		return nil, err
	}
	labels, err := labelClusters(clusters)
	if err != nil {
		return nil, err
	}
	for _, p := range parts {
		if err := p.checkAsksAs(parts[0], labels); err != nil {
			return nil, err
		}
	}

	var missing, grant []string
	coversAll := true
	for _, cluster := range clusters {
		id := clusterID(cluster)
		label := labels[id]
		own := slices.DeleteFunc(slices.Clone(parts), func(p *part) bool { return p.Cluster != id })
		if len(own) == 0 {
			missing = append(missing, "the search of the cluster "+label+" is missing")
			continue
		}
		missingSlices, err := checkSlices(own)
		if err != nil {
			return nil, err
		}
		if missingSlices != "" {
			missing = append(missing, "in the cluster "+label+", "+missingSlices)
		}
		coversAll = coversAll && slices.Contains(own[0].Grant, "*")
		for _, pattern := range own[0].Grant {
			grant = append(grant, inCluster(pattern, label))
		}
		for _, p := range own {
			p.renameHosts(label)
		}
	}

	o := newOutcome(parts...)
	o.Report.Slice, o.Report.Digest, o.Report.Grant = fleet.Slice{}, parts[0].Question, grant
	if coversAll {
		o.Report.Grant = []string{"*"}
	}
	o.Report.GivenUpOn = nil // a server's number does not say of which cluster it is
	for _, detail := range missing {
		o.Report.addUnknownHosts(detail)
	}
	return o, nil
}

func readParts(dirs []string) (parts []*part, err error) {
	for _, dir := range dirs {
		p, err := readPart(dir)
		if err != nil {
			return nil, err
		}
		parts = append(parts, p)
	}
	return parts, nil
}

// checkSlices takes the parts of one cluster, and says which of its slices are missing, if any are.
func checkSlices(parts []*part) (missing string, err error) {
	dirOf := map[uint64]string{} // by the slice's index
	for _, p := range parts {
		if err := p.checkBelongsWith(parts[0]); err != nil {
			return "", fmt.Errorf("%s and %s are not of one search: %w", parts[0].dir, p.dir, err)
		}
		if other, isTaken := dirOf[p.Order.Slice.Index]; isTaken {
			return "", fmt.Errorf("%s and %s have the same hosts: give each slice once", other, p.dir)
		}
		dirOf[p.Order.Slice.Index] = p.dir
	}

	count := parts[0].Order.Slice.Of
	var absent []string
	for index := uint64(0); index < count && len(absent) < fleet.HostsNamed; index++ {
		if dirOf[index] == "" {
			absent = append(absent, fleet.Slice{Index: index, Of: count}.String())
		}
	}
	if len(absent) == 0 {
		return "", nil
	}
	return fmt.Sprintf("%d of the %d slices are missing: %s", count-uint64(len(dirOf)), count, fleet.FirstHosts(absent)), nil
}

var errOtherWindow = errors.New("their windows differ, so give each search the same --since and --until, as dates")

func (p *part) checkBelongsWith(first *part) error {
	a, b := &first.Order, &p.Order
	switch {
	case p.Cluster != "" && first.Cluster != "" && p.Cluster != first.Cluster:
		return errors.New("their clusters differ, so name each cluster of the fleet with --cluster")
	case a.Digest != b.Digest:
		return errors.New("their clusters, patterns, hosts, sources, inventories or indexers differ")
	case !a.hasWindowOf(b):
		return errOtherWindow
	case a.Slice.Of != b.Slice.Of:
		return errors.New("they divide the hosts in different ways")
	case !slices.Equal(first.Grant, p.Grant):
		return errors.New("their grants cover different hosts")
	}
	return nil
}

func (o *order) hasWindowOf(other *order) bool {
	return o.Since.Equal(other.Since) && o.Until.Equal(other.Until) && maps.EqualFunc(o.Ends, other.Ends, time.Time.Equal)
}

// checkAsksAs makes sure that p is of one of some clusters, and answers the same question as a part that may be of another.
func (p *part) checkAsksAs(first *part, labels map[string]string) error {
	switch {
	case p.Cluster == "":
		return fmt.Errorf("an earlier release has searched %s, and has not noted its cluster: run that search again", p.dir)
	case labels[p.Cluster] == "":
		return fmt.Errorf("%s is of none of these clusters: give its cluster file too, with --cluster", p.dir)
	case p.Question != first.Question:
		return fmt.Errorf("%s and %s are not of one search: their patterns, hosts, sources or indexers differ, or only one is of images", first.dir, p.dir)
	case !p.Order.hasWindowOf(&first.Order):
		return fmt.Errorf("%s and %s are not of one search: %w", first.dir, p.dir, errOtherWindow)
	}
	return nil
}

func clusterID(c *trust.Cluster) string { return fmt.Sprintf("%x", [32]byte(c.ID())) }

// labelClusters returns each cluster's name, by its ID. Those that share a name get the beginning of their authority's key too.
func labelClusters(clusters []*trust.Cluster) (map[string]string, error) {
	named := map[string]int{}
	for _, c := range clusters {
		named[c.Name]++
	}
	labels := map[string]string{}
	for _, c := range clusters {
		id := clusterID(c)
		if labels[id] != "" {
			return nil, fmt.Errorf("two of the cluster files are of the same cluster, %s: give one file of each", c.Name)
		}
		labels[id] = c.Name
		if named[c.Name] > 1 {
			labels[id] = fmt.Sprintf("%s-%.8s", c.Name, c.Authority.String())
		}
	}
	return labels, nil
}

// inCluster gives a name that no host can have itself.
func inCluster(host, label string) string { return host + "@" + label }

func (p *part) renameHosts(label string) {
	for _, host := range p.Hosts {
		host.Host = inCluster(host.Host, label)
		for i := range host.BlindSpots {
			host.BlindSpots[i].Host = host.Host
		}
	}
	if !p.Order.hasChosenItsEnd() {
		return
	}
	ends := map[string]time.Time{}
	for host, end := range p.Order.Ends {
		ends[inCluster(host, label)] = end
	}
	p.Order.Ends, p.Order.QuietestHost = ends, inCluster(p.Order.QuietestHost, label)
}
