package callers

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestNoAttackStopsAServerOrTakesItPastItsMemory(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name    string
		prepare func(*rig, *bystander) move
		// felt is a metric that shows that the attack has met its limit.
		felt string
	}{
		{"silence", silence, "handshakes"},
		{"half handshakes", halfHandshakes, "handshakes"},
		{"reconnecting", reconnecting, "handshakes"},
		{"idling", idling, "connections"},
		{"cluster file bombs", bombing, "connections_evicted_total"},
		{"unfinished frames", unfinishedFrames, "connections_evicted_total"},
		{"unfinished grants", unfinishedGrants, "connections_evicted_total"},
		{"dripping", dripping, "overdrafts_total"},
		{"bad checkpoints", badCheckpoints, `refusals_total{reason="invalid"}`},
		{"another's checkpoint", anothersCheckpoint, "overdrafts_total"},
		{"duplicates as backfill", duplicatesAsBackfill, "overdrafts_total"},
		{"fragments", writing(disperse.Unit, chain.MaxEpochBatches/8, 2), `refusals_total{reason="later"}`},
		{"tiny batches", writing(disperse.Unit, chain.MaxEpochBatches, 1), "records_total"},
		{"unread echoes", unreadEchoes, "overdrafts_total"},
		{"questions", questions, "overdrafts_total"},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := newRig(t, 0)
			victim := r.newBystander()
			r.withstands(victim, c.prepare(r, victim), r.shows(c.felt))
		})
	}

	// At the default allowance this attack writes gigabytes, and has a test of its own.
	t.Run("large batches beyond a low allowance", func(t *testing.T) {
		r := newRigAllowing(t, 0, lowRate)
		victim := r.newBystander()
		r.withstands(victim, largeBatches(r, victim), r.shows("hosts_over_allowance"))
	})
}

var largeBatches = writing(chain.MaxBatch, 8, 1)

// shows returns a function that reports whether one of the target's metrics is above zero.
func (r *rig) shows(metric string) func() bool {
	return func() bool { return r.metric(metric) > 0 }
}

// withstands plays an attack for as long as it takes to see that all else carries on.
func (r *rig) withstands(victim *bystander, m move, isFelt func() bool) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, end := context.WithCancel(r.patient())
	defer end()

	attack(ctx, &running, *connections, m)
	r.must(cluster.Sleep(ctx, *settle))
	began, before := time.Now(), r.processorTime()
	var p99 time.Duration
	var troubled error
	running.Go(func() { p99, troubled = victim.write(ctx) })
	r.must(cluster.Sleep(ctx, *length))
	for !isFelt() {
		r.must(cluster.Sleep(ctx, 100*time.Millisecond))
	}
	took := r.carriesOn()
	used := (r.processorTime() - before).Seconds() / time.Since(began).Seconds()
	end()
	running.Wait()

	if troubled != nil {
		r.Errorf("a host that was connected: %v", troubled)
	}
	peak := r.peakMemory()
	if peak > *memoryLimit {
		r.Errorf("the server took %d MiB, and its limit is %d", peak>>20, *memoryLimit>>20)
	}
	r.Logf("%.2f cores, %d MiB, a bystander's p99 %v; %s", used, peak>>20, p99.Round(time.Millisecond), took)
}

// With 400 files there is room for about a hundred emitters.
func TestMoreCallersThanOpenFiles(t *testing.T) {
	r := newRig(t, 400)
	victim := r.newBystander()

	// Honest hosts fill the server. The first that finds no room is told why.
	var admitted []*wire.Conn
	for {
		conn, err := r.dial(r.patient(), credentials(r.world.Enroll(fmt.Sprint("crowd-", len(admitted)), 1)))
		if refusal, ok := errors.AsType[*wire.Error](err); ok {
			if refusal.Code != wire.CodeLater || !strings.Contains(refusal.Text, "limit on open files") {
				t.Fatalf("a surplus host is told %q", refusal.Text)
			}
			break
		}
		r.must(err)
		defer conn.Close()
		admitted = append(admitted, conn)
	}
	if r.metric("callers_turned_away_total") != 1 {
		t.Error("the metrics do not show that a host was turned away")
	}
	// A peer and an investigator still get in.
	r.must(r.cluster.Start(r.patient(), others[0]))
	r.must(r.cluster.WaitReady(r.patient(), target, others[0]))

	// An attacker takes the crowd's place, with several times as many connections as
	// there are files, and makes way for every honest caller.
	for _, conn := range admitted {
		conn.Close()
	}
	r.hosts = r.hosts[:10]
	silently, withKeys := silence(r, victim), idling(r, victim)
	r.withstands(victim, func(ctx context.Context, n int) error {
		if n < 100 {
			return withKeys(ctx, n)
		}
		return silently(ctx, n)
	}, r.shows("connections_evicted_total"))

	log, err := os.ReadFile(r.cluster.Log(target))
	r.must(err)
	if strings.Contains(string(log), "too many open files") {
		t.Error("the server ran out of open files")
	}
}

func selfSigned(r *rig) tls.Certificate {
	public, private, err := ed25519.GenerateKey(nil)
	r.must(err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(nil, template, template, public, private)
	r.must(err)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}
}
