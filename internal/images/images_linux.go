package images

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/rebuild"
)

// limits are for each image's server. They are a ceiling, which only a reader of many hosts comes near.
var limits = budget.Limits{Memory: 4 << 30}

// An Image names the folders of one server.
type Image struct {
	Keys, Data string
	Disks      []string
}

// Folders returns them all.
func (i Image) Folders() []string { return append([]string{i.Keys, i.Data}, i.Disks...) }

// A Set is the images that are open.
type Set struct {
	Investigator *rebuild.Investigator
	Servers      []int // whose images they are, in order

	network network
	stop    context.CancelFunc
	serving sync.WaitGroup
}

// Open fails unless four images open. An intruder can spoil an image so that it does not, so each
// such is only passed to leaveOut. A name that leads to no folder is a slip, and an error.
func Open(clusterFile string, images []Image, leaveOut func(Image, error)) (*Set, error) {
	cluster, err := identity.LoadCluster(clusterFile)
	if err != nil {
		return nil, err
	}
	for _, image := range images {
		if err := image.checkFolders(); err != nil {
			return nil, err
		}
		// An old image must not undo a purge or a re-keying that another has heard of.
		cluster = server.ClusterKeptIn(newDisk(image), image.Data, cluster)
	}
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	grant := trust.GrantForImages(cluster, trust.PublicKey(key))
	servers, err := openServers(cluster, grant, images, leaveOut)
	if err != nil {
		return nil, err
	}

	ctx, stop := context.WithCancel(context.Background())
	set := &Set{network: network{listeners: map[string]*listener{}}, stop: stop}
	var signatures []trust.ImageSignature
	for _, s := range servers {
		// R16 has a server hear six peers, and fetch what four of them hold. An image can fetch nothing. But the
		// rebuild hears all images out and takes their union, so it finds all that such a repair could have brought.
		if quorum.HeardEnough(len(servers)) {
			s.CountImage()
		}
		set.Servers = append(set.Servers, s.Index())
		signatures = append(signatures, s.SignForImage())
		calls := set.network.listen(cluster.Servers[s.Index()].Address)
		set.serving.Go(func() {
			defer s.Close()
			s.Serve(ctx, calls) // one that fails is silent from then on, and the verdict allows for that
		})
	}
	set.Investigator = rebuild.ConnectToImages(&set.network, cluster, key, grant, signatures)
	return set, nil
}

// Close also closes the investigator.
func (s *Set) Close() error {
	err := s.Investigator.Close()
	s.stop()
	s.serving.Wait()
	return err
}

func (i Image) checkFolders() error {
	for _, folder := range i.Folders() {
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

// openServers returns them in order. It opens them side by side, since each may have logs to read.
func openServers(cluster *trust.Cluster, grant *trust.Grant, images []Image, leaveOut func(Image, error)) (servers []*server.Server, err error) {
	opened, failures := make([]*server.Server, len(images)), make([]error, len(images))
	var opening sync.WaitGroup
	for i, image := range images {
		opening.Go(func() { opened[i], failures[i] = image.open(cluster, grant) })
	}
	opening.Wait()

	dataOf := map[int]string{}
	for i, s := range opened {
		if s == nil {
			leaveOut(images[i], failures[i])
			continue
		}
		servers = append(servers, s)
		if other, isTaken := dataOf[s.Index()]; isTaken {
			err = fmt.Errorf("%s and %s are both images of server %d: give only one of them", other, images[i].Data, s.Index())
		}
		dataOf[s.Index()] = images[i].Data
	}
	if err == nil && len(servers) < disperse.Needed {
		err = fmt.Errorf("only %d images have opened: the entries take those of %d servers, and a verdict those of %d", len(servers), disperse.Needed, disperse.Quorum)
	}
	if err != nil {
		for _, s := range servers {
			s.Close()
		}
		return nil, err
	}
	slices.SortFunc(servers, func(a, b *server.Server) int { return a.Index() - b.Index() })
	return servers, nil
}

func (i Image) open(cluster *trust.Cluster, grant *trust.Grant) (*server.Server, error) {
	on := &network{disk: newDisk(i)}
	id, err := identity.LoadFrom(on.disk, i.Keys)
	if err != nil {
		return nil, err
	}
	config := server.Config{Cluster: cluster, Identity: id, Data: i.Data, Machine: on, Limits: limits}
	config.Store.Disks = i.Disks
	return server.OpenImage(config, grant)
}
