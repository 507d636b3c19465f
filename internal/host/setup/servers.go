package setup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// serversPatience is how long the servers get to say whether a life can save.
const serversPatience = 3 * time.Second

// Why a host with a valid enrollment cannot be known to save.
var (
	ErrNumberTaken = errors.New("its number belongs to other keys, so a restored authority has given it out twice")
	ErrUnchecked   = errors.New("too few servers have answered to say whether its life's number is free")
)

// CheckCanSave fails if a host with a verified enrollment would accept entries that it can never save.
// Only the servers know that. They are not asked once the host has receipts, which prove that its life has begun.
func CheckCanSave(ctx context.Context, cluster *trust.Cluster, id *identity.Identity) error {
	hasSaved, err := durable.Exists(durable.OS, filepath.Join(id.Dir, batching.ReceiptsFile))
	if err != nil || hasSaved {
		return err
	}
	client := wire.NewClient(cluster, wire.AsEmitter(id.Link(), id.Enrollment))
	defer client.Close()
	life := id.Enrollment.LifeName()
	said := askServers(ctx, client, life)
	if err := said.judge(client.Cluster(), id.Enrollment); err != nil {
		return fmt.Errorf("life %d of %s: %w", life.Life, life.Host, err)
	}
	return nil
}

// A tally counts what the servers have said of a host's own life.
type tally struct {
	beginnings  map[wire.Beginning]int
	denials     []error
	cannotBegin int // how many say that its registrar is not in force
}

func (t tally) isFreeOrOwn() bool {
	return t.beginnings[wire.NotBegun]+t.beginnings[wire.HasBegun] >= disperse.Quorum
}

// judge believes what four servers say, since one of them is honest.
func (t tally) judge(cluster *trust.Cluster, e *trust.Enrollment) error {
	switch {
	case t.beginnings[wire.BegunByOtherKeys] >= disperse.Needed:
		return ErrNumberTaken
	case len(t.denials) >= disperse.Needed:
		return fmt.Errorf("the servers refuse it: %w", t.denials[0])
	case t.beginnings[wire.HasBegun] >= disperse.Needed:
		return nil
	}
	registrar, err := e.Issuer(cluster)
	if err != nil {
		return err
	}
	if registrar != nil && t.showsEndOf(registrar, cluster) {
		return fmt.Errorf("it is not known to have begun, and its registrar %s has ended or is revoked, so it cannot begin now: "+
			"run 'shardwitness setup host --new-keys', and have those enrolled", registrar.Name)
	}
	if !t.isFreeOrOwn() {
		return ErrUnchecked
	}
	return nil
}

// showsEndOf reports whether a registrar is known to begin no more lives.
//
// The host's cluster file may be old, and a server shows a newer one only to a host that it lets in.
// A revocation in that file is final, but a date may have been renewed since.
func (t tally) showsEndOf(registrar *trust.Registrar, cluster *trust.Cluster) bool {
	if t.cannotBegin >= disperse.Needed || registrar.IsRevoked(cluster) {
		return true
	}
	isFileCurrent := t.beginnings[wire.NotBegun] >= disperse.Needed
	return isFileCurrent && registrar.InForce(cluster, time.Now()) != nil
}

// askServers waits for all ten, unless seven have said alike that the life can save.
func askServers(ctx context.Context, client *wire.Client, life trust.LifeName) tally {
	ctx, cancel := context.WithTimeout(ctx, serversPatience)
	defer cancel()
	said := tally{beginnings: map[wire.Beginning]int{}}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for server := range disperse.Servers {
		asking.Go(func() {
			answer, err := client.AskBegun(ctx, server, []trust.LifeName{life})
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				said.beginnings[answer[0]]++
			}
			refusal, isRefused := errors.AsType[*wire.Error](err)
			if isRefused && refusal.SaysCannotBegin(life) {
				said.cannotBegin++
			}
			if isRefused && refusal.Code == wire.CodeDenied {
				said.denials = append(said.denials, err)
			}
			if max(said.beginnings[wire.NotBegun], said.beginnings[wire.HasBegun]) >= disperse.Quorum {
				cancel()
			}
		})
	}
	asking.Wait()
	return said
}
