package test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

func TestEntriesComeBackAndNoServerCanReadThem(t *testing.T) {
	const secret = "hunter2-is-the-password"
	c := labtest.Up(t, "text", "binary")

	var text bytes.Buffer
	for i := range 5000 {
		fmt.Fprintf(&text, "Jan  4 12:00:%02d web-1 sshd[%d]: %s\tünï\x1b[2J %s\n", i%60, i, secret, strings.Repeat("x", i%700))
	}
	text.WriteString("\n\n \nno\x00end\xff\n")
	if out := labtest.Emit(t, c, "text", bytes.NewReader(text.Bytes())); out.Exit != 0 {
		t.Fatalf("emit exited with %d: %s", out.Exit, out.Stderr)
	}

	entries, random := [][]byte{{}, {0}, []byte("\n"), []byte("a\r\nb"), []byte(secret)}, rand.NewChaCha8([32]byte{})
	for _, size := range []int{1, 255, 256, 257, 4096, 65536, emitter.MaxEntry - 1, emitter.MaxEntry, 3} {
		entries = append(entries, make([]byte, size))
		random.Read(entries[len(entries)-1])
	}
	var lines bytes.Buffer
	for _, entry := range entries {
		lines.WriteString(base64.StdEncoding.EncodeToString(entry) + "\n")
	}
	if out := labtest.Emit(t, c, "binary", &lines, "--base64"); out.Exit != 0 {
		t.Fatalf("emit exited with %d: %s", out.Exit, out.Stderr)
	}

	if out := labtest.Rebuild(t, c, "text", "--format", "raw"); out.Exit != 0 || !bytes.Equal(out.Stdout, text.Bytes()) {
		t.Errorf("text: exit %d, and %d bytes for %d: %s", out.Exit, len(out.Stdout), text.Len(), out.Stderr)
	}
	out := labtest.Rebuild(t, c, "binary")
	if got := entriesOfJSONL(t, out.Stdout); out.Exit != 0 || !slices.EqualFunc(got, entries, bytes.Equal) {
		t.Errorf("binary: exit %d, and %d entries for %d, or other bytes: %s", out.Exit, len(got), len(entries), out.Stderr)
	}

	servers := filepath.Join(c.Dir, "servers")
	for planted, want := range map[string]bool{secret: false, "sshd[": false, "binary": true} { // names of hosts do show
		if found, err := cluster.Search(servers, []byte(planted)); err != nil || len(found) > 0 != want {
			t.Errorf("%q is in %q (%v)", planted, found, err)
		}
	}
}

func entriesOfJSONL(t *testing.T, output []byte) (entries [][]byte) {
	for line := range bytes.Lines(output) {
		var e struct {
			Seq     int     `json:"seq"`
			Message string  `json:"message"`
			Binary  *[]byte `json:"message_base64"`
		}
		if err := json.Unmarshal(line, &e); err != nil || e.Seq != len(entries)+1 {
			t.Fatalf("line %d is %.200q (%v)", len(entries)+1, line, err)
		}
		if entries = append(entries, []byte(e.Message)); e.Binary != nil {
			entries[len(entries)-1] = *e.Binary
		}
	}
	return entries
}
