package server_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// salvage shows server 0 a checkpoint.
func (b *bench) salvage(as *wire.Credentials, c *chain.Checkpoint) (answer wire.Salvaged, err error) {
	client := wire.NewClientOn(b.machine, b.Cluster, as)
	defer client.Close()
	err = client.AskOne(b.t.Context(), 0, &wire.AskSalvage{Checkpoints: [][]byte{c.Append(nil)}}, &answer)
	return answer, err
}

// R13, R28 and R33.
func TestSalvageOpensNothingThatAFetchWouldWithhold(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		log, err := os.Create(filepath.Join(t.TempDir(), "log"))
		if err != nil {
			t.Fatal(err)
		}
		defer log.Close()
		b.tune = func(index int, c *server.Config) {
			if index == 0 {
				c.Logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelError}))
			}
		}
		alice := wire.AsInvestigator(b.Investigator("web-*"))
		isRefused := func(what string, as *wire.Credentials, c *chain.Checkpoint, code wire.Code) {
			t.Helper()
			_, err := b.salvage(as, c)
			if refusal, _ := errors.AsType[*wire.Error](err); refusal == nil || refusal.Code != code {
				t.Errorf("%s gets %v", what, err)
			}
		}
		isWithheld := func(c *chain.Checkpoint, want wire.Withholding) {
			t.Helper()
			answer, err := b.salvage(alice, c)
			if err != nil || answer.Withheld != want || c.IsKeyShare(0, &answer.KeyShare) != (want == wire.NotWithheld) {
				t.Errorf("epoch %d is withheld for the reason %d, want %d (%v)", c.Epoch, answer.Withheld, want, err)
			}
		}

		h := b.Enroll("web-1", 1)
		expired, kept, purged := h.Begin(), h.Begin(), h.Begin()
		cut := h.CutAt(kept)
		ahead := b.Enroll("web-2", 1)
		ahead.Now = time.Now().Add(25 * time.Hour).UnixMicro()

		b.putCutOnDisks(cut, all[1:]...)
		b.start(0)
		isRefused("a server that has yet to get its peers' cuts", alice, expired, wire.CodeLater)
		b.start(all[1:]...)
		b.ready(all...)
		b.publish(func(next *trust.Cluster) {
			next.Revoked = append(next.Revoked, h.Enrollment.Link)
			next.Purges = []trust.Purge{{Host: "web-1", Life: 1, Enrollment: h.Enrollment.Digest(), FromEpoch: purged.Epoch, Ordered: daysAgo(0)}}
		})

		isWithheld(expired, wire.WithheldAsCut)
		isWithheld(purged, wire.WithheldAsPurged)
		isWithheld(ahead.Begin(), wire.WithheldAsLate)

		other := b.Enroll("db-1", 1).Begin()
		isRefused("another host's", alice, other, wire.CodeDenied)
		isRefused("a peer", wire.AsServer(b.Servers[9].Link()), kept, wire.CodeDenied)
		isRefused("a host", wire.AsEmitter(ahead.Key, ahead.Enrollment), kept, wire.CodeDenied)
		isRefused("another cluster's", alice, fixture.New().Enroll("web-1", 1).Begin(), wire.CodeInvalid)
		redated := *ahead.Epoch.Checkpoint
		redated.Time = time.Now().UnixMicro()
		isRefused("one with another time", alice, &redated, wire.CodeInvalid)

		// A thief on a host that the grant covers signs another host's key shares as his own.
		thief := b.Enroll("web-3", 1)
		tree := *thief.Tree
		borrowed := *thief.Begin()
		borrowed.KeyShares = other.KeyShares
		if err := borrowed.Sign(&tree); err != nil {
			t.Fatal(err)
		}
		isWithheld(&borrowed, wire.WithheldAsShut)

		isWithheld(kept, wire.NotWithheld)
		logged, err := os.ReadFile(log.Name())
		if err != nil || strings.Count(string(logged), "opening key shares") != 1 || !strings.Contains(string(logged), "host=web-1 life=1 first_epoch=2 last_epoch=2") {
			t.Errorf("the log has (%v):\n%s", err, logged)
		}
		if b.missing(0, h.Stream(), []any{kept}) == 0 {
			t.Error("the server has stored the checkpoint")
		}
	})
}
