//go:build slow

package test

import (
	"io"
	"strings"
	"testing"
	"time"
)

func TestASlowBodyIsTakenAndAStalledOneMayBeSentAgain(t *testing.T) {
	r := oneHostRig(t)
	r.start("--http", ":0")
	body := strings.Repeat("x", 33)
	header := strings.TrimSuffix(postText("", body), body)
	slow := r.send("tcp", r.address("http http"), header)
	stalled := r.send("tcp", r.address("http http"), header+"y")
	for range len(body) {
		time.Sleep(time.Second)
		io.WriteString(slow, "x")
	}
	r.expectStatus(slow, 200)
	r.expectStatus(stalled, 429)
	r.stop()
	r.expect(body)
}
