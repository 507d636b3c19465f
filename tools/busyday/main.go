// Command busyday leaves a stopped lab in which the host "busy" has written 50 entries a second, for some hours that have just ended.
// The lab also has the hosts "indexer-1" to "indexer-9". It prints the beginning of the first whole hour, and the end of the last.
//
//	busyday LAB BIN ADDRESS HOURS LOG...
//
// It runs on a fast clock, which the servers follow, so that each hour is intact. The entries are the logs' lines, each with an ID of its own.
package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

const (
	inAMinute = 3000
	inABatch  = 5
	margin    = 3 * time.Minute // before the first hour, and after the last
	needle    = "sshd[811]: Accepted publickey for mallory from 203.0.113.66 port 4711"
)

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func main() {
	if len(os.Args) < 6 {
		log.Fatal("usage: busyday LAB BIN ADDRESS HOURS LOG...")
	}
	hours, err := strconv.Atoi(os.Args[4])
	check(err)
	var lines [][]byte
	for _, name := range os.Args[5:] {
		text, err := os.ReadFile(name)
		check(err)
		lines = append(lines, bytes.FieldsFunc(text, func(r rune) bool { return r == '\n' || r == '\r' })...)
	}
	var addresses []string
	for n := range cluster.All() {
		addresses = append(addresses, fmt.Sprintf("%s:%d", os.Args[3], 17400+n))
	}
	c, err := cluster.Create(os.Args[1], addresses)
	check(err)
	c.Programs = cluster.Programs(os.Args[2])
	defer c.Down()

	until := time.Now().UTC().Add(-10 * time.Minute).Truncate(time.Hour)
	since := until.Add(-time.Duration(hours) * time.Hour)
	write(context.Background(), c, since.Add(-margin), until.Add(margin), lines)
	check(c.Down())
	for _, n := range cluster.All() {
		check(c.EndTrouble(n))
	}
	fmt.Println(since.Format(time.RFC3339), until.Format(time.RFC3339))
}

func write(ctx context.Context, c *cluster.Cluster, start, end time.Time, lines [][]byte) {
	check(c.Allow(trust.LargestAllowance()))
	check(c.Enroll(ctx, "busy"))
	for n := 1; n <= 9; n++ {
		check(c.Enroll(ctx, fmt.Sprint("indexer-", n)))
	}
	stopClocks(c, start)
	check(c.Up(ctx))
	client, err := c.Client()
	check(err)
	awaitClock := func(n int, now time.Time) {
		for {
			if status, err := cluster.AskStatus(ctx, client, n); err == nil && status.Time == now.UnixMicro() {
				return
			}
			time.Sleep(2 * time.Millisecond)
		}
	}

	var clock atomic.Int64
	clock.Store(start.UnixNano())
	e, err := emitter.Open(ctx, emitter.Config{ClusterFile: c.File(), Identities: []string{c.Host("busy")}, Linger: time.Minute,
		Now: func() time.Time { return time.Unix(0, clock.Load()) }, Machine: machine.WithoutUptime{}})
	check(err)
	busy := e.Hosts()[0]
	needleAt := start.Add(end.Sub(start) / 2).Truncate(time.Hour).Add(30 * time.Minute)
	for now := start; now.Before(end); now = now.Add(time.Minute) {
		if now.After(start) {
			stopClocks(c, now)
			for _, n := range cluster.All() {
				awaitClock(n, now)
			}
			clock.Store(now.UnixNano())
			busy.Turn()
		}
		var mark emitter.Mark
		for i := range inAMinute {
			entry := fmt.Appendf(nil, "%s request=%016x%016x", lines[rand.IntN(len(lines))], rand.Uint64(), rand.Uint64())
			if now.Equal(needleAt) && i == 0 {
				entry = []byte(needle)
			}
			mark, err = busy.AppendWait(ctx, entry)
			check(err)
			clock.Add(int64(time.Minute / (inAMinute + 1)))
			if (i+1)%inABatch == 0 {
				busy.Flush()
			}
		}
		_, err = busy.Wait(ctx, mark)
		check(err)
		if now.Minute() == 0 {
			log.Println("written up to", now)
		}
	}
	check(e.Close(ctx))
	check(c.WaitReady(ctx, cluster.All()...))
}

func stopClocks(c *cluster.Cluster, now time.Time) {
	for _, n := range cluster.All() {
		check(c.SetTrouble(n, cluster.Trouble{ClockStoppedAt: now.UnixMicro()}))
	}
}
