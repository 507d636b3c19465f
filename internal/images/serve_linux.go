package images

import (
	"context"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/orders"
)

// This file is the process of one image. Nothing else reads a byte of it.

// limits are for each image's server. They are a ceiling, which only a reader of many hosts comes near.
var limits = budget.Limits{Memory: 4 << 30}

// What the reader and the process say to each other, in this order. Both are the same program.
type (
	lookOrder  struct{ Cluster []byte }
	keptOrders struct {
		Cluster, Holds []byte // signed by the authority, or empty
		Keys           []trust.Key
	}
	openOrder struct {
		Cluster, Holds []byte
		Reader         trust.Key
	}
	openedImage struct {
		Signature   trust.ImageSignature
		End         time.Time
		MayHoldMore bool
	}
	serveOrder struct {
		Counts    bool
		ButNotFor []string // hosts
	}
)

// callsDescriptor is the first after the standard three.
const callsDescriptor = 3

// Serve answers for an image until the reader's orders end, which they do however that ends. The caller must then exit.
func Serve(image Image, fromReader io.Reader, toReader io.Writer) error {
	ended := make(chan error, 2)
	orders, relay := io.Pipe()
	go func() {
		_, err := io.Copy(relay, fromReader)
		ended <- err
	}()
	go func() { ended <- serve(image, gob.NewDecoder(orders), gob.NewEncoder(toReader)) }()
	return <-ended
}

func serve(image Image, from *gob.Decoder, to *gob.Encoder) error {
	on := network{disk: newDisk(image)}
	id, err := identity.LoadFrom(on.disk, image.Keys)
	if err != nil {
		return err
	}
	var look lookOrder
	if err := from.Decode(&look); err != nil {
		return err
	}
	given, err := trust.ParseCluster(look.Cluster)
	if err != nil {
		return err
	}
	kept := readKept(on.disk, image.Data, given)
	for _, keys := range id.Keys {
		kept.Keys = append(kept.Keys, trust.PublicKey(keys.Sign))
	}

	var open openOrder
	if err := errors.Join(to.Encode(kept), from.Decode(&open)); err != nil {
		return err
	}
	cluster, err := trust.ParseCluster(open.Cluster)
	if err != nil {
		return err
	}
	if own, err := cluster.ParseVersion(kept.Cluster); err == nil && own.Supersedes(cluster) {
		on.disk.hidden = filepath.Join(image.Data, orders.ClusterFileName) // see chooseCluster
	}
	holds, _ := expiry.ParseSealedHolds(cluster, open.Holds) // the reader has checked them
	config := server.Config{Cluster: cluster, Identity: id, Data: image.Data, Machine: on, Limits: limits}
	config.Store.Disks = image.Disks
	s, err := server.OpenImage(config, holds, trust.GrantForImages(cluster, open.Reader))
	if err != nil {
		return err
	}
	if err := checkOwnKey(s, cluster, open.Reader); err != nil {
		return err
	}

	var order serveOrder
	opened := openedImage{Signature: s.SignForImage(), End: s.ImageEnd(), MayHoldMore: s.ImageMayHoldMore()}
	if err := errors.Join(to.Encode(opened), from.Decode(&order)); err != nil {
		return err
	}
	if order.Counts {
		s.CountImage(order.ButNotFor...)
	}
	calls, err := listenOn(os.NewFile(callsDescriptor, "calls"))
	if err != nil {
		return err
	}
	return s.Serve(context.Background(), calls)
}

// checkOwnKey keeps one image from spoiling the evidence, in which every signature has to pass. Its folder
// may keep the file of another branch, under which it has another key or is another server.
func checkOwnKey(s *server.Server, cluster *trust.Cluster, reader trust.Key) error {
	if !trust.GrantForImages(cluster, reader).IsSignedForImages(cluster, s.SignForImage()) {
		return errors.New("it has another branch of the cluster file, and its key is not in the one that the others are read under")
	}
	return nil
}

// readKept returns only what the authority has signed, so the reader gets nothing whose size is an intruder's choice.
func readKept(disk durable.FS, data string, given *trust.Cluster) (kept keptOrders) {
	file, _ := durable.ReadFile(disk, filepath.Join(data, orders.ClusterFileName)) // any image may lack either
	if cluster, err := given.ParseVersion(file); err == nil {
		kept.Cluster = cluster.Marshal()
	}
	file, _ = durable.ReadFile(disk, filepath.Join(data, orders.HoldsFileName))
	if holds, err := expiry.ParseSealedHolds(given, file); err == nil {
		kept.Holds = holds.Marshal()
	}
	return kept
}
