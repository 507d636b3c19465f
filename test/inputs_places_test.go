package test

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

// refusalsByPlace returns how many entries were refused before each number.
func (r *emitRig) refusalsByPlace(report string) map[int]int {
	var parsed rebuild.Report
	must(r, json.Unmarshal([]byte(report), &parsed))
	places := map[int]int{}
	for _, f := range parsed.Findings {
		if f.Kind == rebuild.Refused {
			places[int(f.First)] += int(f.Count)
		}
	}
	return places
}

// The first try gets past one of the two oversize lines, and then finds the buffer full.
func TestAnOversizeLineOfARequestIsRefusedOnceAndAtItsPlace(t *testing.T) {
	t.Parallel()
	r := newEmitRig(t, labtest.Create(t, "web"), "web")
	lines, oversize := numberedEntries(0, 40_000), []string{largestEntry + "y"}
	body := asLines(slices.Concat(lines[:10], oversize, lines[10:39_000], oversize, lines[39_000:]))
	r.start("--http", ":0", "--buffer", "1MiB", "--timeout", "1s")
	r.expectStatus(r.begin("key", body), http.StatusServiceUnavailable)
	r.stopWith(75)

	must(t, r.c.Up(t.Context()))
	r.start("--http", ":0")
	r.expectStatus(r.begin("key", body), http.StatusUnprocessableEntity)
	r.expectStatus(r.begin("", asLines([]string{"a", oversize[0], "b"})), http.StatusUnprocessableEntity)
	r.stop()
	places := r.refusalsByPlace(r.expect(append(lines, "a", "b")...))
	if fmt.Sprint(places) != "map[11:1 39001:1 40002:1]" {
		t.Errorf("the refusals are %v", places)
	}
}

func TestTheKernelsDropsStandAtTheirHoles(t *testing.T) {
	r := oneHostRig(t)
	r.start("--syslog", "udp://:0")
	sent := 0
	sender := r.send("udp", r.address("syslog udp"), "0")
	send := func(datagrams int) {
		for range datagrams {
			sent++
			io.WriteString(sender, fmt.Sprint(sent, strings.Repeat(" ", 900)))
		}
	}
	for range 2 {
		r.whileFrozen(func() {
			send(10_000)
			time.Sleep(1100 * time.Millisecond) // so a look at the kernel's count is due while the queue is full
		})
		send(500)
	}
	r.stop()

	entries, report := r.rebuilt(0)
	holes, expected := map[int]int{}, 0
	for i, entry := range append(entries, fmt.Sprint(sent+1)) {
		var number int
		fmt.Sscan(entry, &number)
		if number > expected {
			holes[i+1] = number - expected
		}
		expected = number + 1
	}
	if places := r.refusalsByPlace(report); len(holes) == 0 || !maps.Equal(places, holes) {
		t.Errorf("the holes are %v, and the refusals %v", holes, places)
	}
}
