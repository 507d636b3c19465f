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
	const seconds = 33
	part := largestEntry[:4<<10]
	body := strings.Repeat(part, seconds)
	header := strings.TrimSuffix(postText("", body), body)
	slow := r.send("tcp", r.address("http http"), header)
	stalled := r.send("tcp", r.address("http http"), header+"y")
	trickling := r.send("tcp", r.address("http http"), header)
	for second := range seconds {
		time.Sleep(time.Second)
		io.WriteString(slow, part)
		if second < 20 {
			io.WriteString(trickling, "z")
		}
	}
	io.WriteString(trickling, body[20:])
	r.expectStatus(slow, 200)
	r.expectStatus(trickling, 429)
	r.expectStatus(stalled, 429)
	r.stop()
	r.expect(body)
}
