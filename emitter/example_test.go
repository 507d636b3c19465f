package emitter_test

import (
	"context"
	"errors"
	"log"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
)

// A service records an action, and goes on with it only once no intruder on this
// machine could remove the record.
func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	e, err := emitter.Open(ctx, emitter.Config{
		ClusterFile: "/etc/shardwitness/cluster.json",
		Identities:  []string{"/var/lib/shardwitness/host"},
	})
	if err != nil {
		log.Fatal(err)
	}
	host := e.Hosts()[0]

	mark, err := host.Append([]byte("alice exports the customer table"))
	if errors.Is(err, emitter.ErrBackpressure) {
		log.Fatal("too few servers are saving: the export has to wait")
	} else if err != nil {
		log.Fatal(err)
	}
	host.Flush()
	seq, err := host.Wait(ctx, mark)
	if err != nil {
		log.Fatal(err)
	}
	log.Printf("saved as entry %d of %s", seq, host.Name())

	if err := e.Close(ctx); err != nil {
		log.Fatal(err)
	}
}
