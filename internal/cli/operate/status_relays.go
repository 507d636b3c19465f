package operate

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const listening = "listening"

// A relayStatus says only whether a relay answers. Relays bear on neither margin: a host
// that finds none goes to the servers itself.
type relayStatus struct {
	Name    string `json:"name"`
	State   string `json:"state"`
	Address string `json:"address"`
	Site    string `json:"site"`
	Drained bool   `json:"drained"`
	Error   string `json:"error,omitempty"`
}

// callRelays finds out which relays answer at their addresses with their keys.
//
// A relay serves only hosts. So we call as a stranger, and take its refusal as the answer.
func callRelays(ctx context.Context, c *trust.Cluster, timeout time.Duration) ([]relayStatus, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	stranger := wire.AsRelay(key)

	statuses := make([]relayStatus, len(c.Relays))
	var calling sync.WaitGroup
	for i, r := range c.Relays {
		calling.Go(func() {
			statuses[i] = relayStatus{Name: r.Name, State: listening, Address: r.Address, Site: r.Site, Drained: r.Drained}
			if err := callRelay(ctx, c, r, stranger, timeout); err != nil {
				statuses[i].State = unreachable
				statuses[i].Error = command.Printable(err.Error())
			}
		})
	}
	calling.Wait()
	return statuses, nil
}

func callRelay(ctx context.Context, c *trust.Cluster, r trust.Relay, stranger *wire.Credentials, timeout time.Duration) error {
	if err := machine.AwaitLookUp(ctx, r.Address); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no answer within %s", timeout))
	defer cancel()
	conn, _, err := wire.DialRelay(ctx, machine.Real{}, c, r.Address, r.Key, stranger, wire.MaxWelcome)
	if err == nil {
		conn.Close()
	}
	if _, isRefusal := errors.AsType[*wire.Error](err); isRefusal {
		return nil
	}
	return err
}

func writeRelays(table io.Writer, relays []relayStatus) {
	if len(relays) == 0 {
		return
	}
	fmt.Fprint(table, "\nRELAY\tSITE\tADDRESS\tSTATE\tNOTES\n")
	for _, r := range relays {
		state := r.State
		if r.Drained {
			state += ", drained"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", r.Name, r.Site, r.Address, state, r.Error)
	}
}
