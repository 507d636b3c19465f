package emitter_test

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// P4. The released program is robbed of its memory after it has confirmed requests of every form.
func TestAThiefFindsNoEntryOfARequest(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "a")
	w.puppets(honest, 0, 1, 2, 3, 4, 5, 6)
	lines, otlp := labtest.FreeAddress(t), labtest.FreeAddress(t)
	emit := labtest.Command(w.ctx, labtest.Programs(t).Shardwitness(), "emit", "--cluster", w.File(), "--identity", w.Host("a"), "--http", lines, "--otlp", otlp)
	check(t, emit.Start())
	defer emit.Wait()
	defer emit.Process.Kill()
	eventually(t, "it listens", func() bool {
		_, err := http.Head("http://" + otlp)
		return err == nil
	})

	asOTLP := func(marshal func(proto.Message) ([]byte, error)) func(string) []byte {
		return func(text string) []byte {
			record := &logs.LogRecord{Body: &common.AnyValue{Value: &common.AnyValue_StringValue{StringValue: text}}}
			return must(marshal(&logs.LogsData{ResourceLogs: []*logs.ResourceLogs{{ScopeLogs: []*logs.ScopeLogs{{LogRecords: []*logs.LogRecord{record}}}}}}))(t)
		}
	}
	packed := func(newWriter func(io.Writer) io.WriteCloser) func(string) []byte {
		return func(text string) []byte {
			var b bytes.Buffer
			packer := newWriter(&b)
			io.WriteString(packer, text)
			packer.Close()
			return b.Bytes()
		}
	}
	erased := loot{}
	for name, form := range map[string]struct {
		address, header, value string
		body                   func(text string) []byte
	}{
		"a line":   {lines, "Content-Type", "text/plain", func(text string) []byte { return []byte(text) }},
		"an array": {lines, "Content-Type", "application/json", func(text string) []byte { return fmt.Appendf(nil, `[{"a":%q}]`, text) }},
		"JSON":     {otlp, "Content-Type", "application/json", asOTLP(protojson.Marshal)},
		"protobuf": {otlp, "Content-Type", "application/x-protobuf", asOTLP(proto.Marshal)},
		"gzip":     {lines, "Content-Encoding", "gzip", packed(func(w io.Writer) io.WriteCloser { return gzip.NewWriter(w) })},
		"zstd":     {lines, "Content-Encoding", "zstd", packed(func(w io.Writer) io.WriteCloser { return must(zstd.NewWriter(w))(t) })},
		"snappy":   {lines, "Content-Encoding", "snappy", packed(func(w io.Writer) io.WriteCloser { return snappy.NewBufferedWriter(w) })},
		"lz4":      {lines, "Content-Encoding", "lz4", packed(func(w io.Writer) io.WriteCloser { return lz4.NewWriter(w) })},
	} {
		for _, size := range []int{100_000, 160} {
			for _, closes := range []bool{false, true} {
				text := rand.Text()[:16]
				erased.add(fmt.Sprintf("%s of %d bytes, closing: %v", name, size, closes), []byte(text))
				request := must(http.NewRequest("POST", "http://"+form.address+"/v1/logs", bytes.NewReader(form.body(strings.Repeat(text, size/16)))))(t)
				request.Header.Set(form.header, form.value)
				request.Close = closes
				client := http.Client{Transport: new(http.Transport)} // each has a connection of its own
				defer client.CloseIdleConnections()
				response := must(client.Do(request))(t)
				io.Copy(io.Discard, response.Body)
				if response.Body.Close(); response.StatusCode != http.StatusOK {
					t.Fatalf("%s: %s", name, response.Status)
				}
			}
		}
	}

	began := time.Now()
	for {
		found := erased.in(steal(t, emit.Process.Pid, w.Host("a")))
		t.Logf("after %v: %q", time.Since(began).Round(100*time.Millisecond), found)
		if len(found) == 0 {
			return
		}
		if time.Since(began) > 30*time.Second {
			t.Fatal("these were never erased")
		}
		time.Sleep(time.Second)
	}
}
