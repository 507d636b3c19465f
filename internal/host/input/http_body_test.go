package input

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

func packedWith[W io.WriteCloser](newWriter func(io.Writer) W) func([]byte) []byte {
	return func(text []byte) []byte {
		var b bytes.Buffer
		w := newWriter(&b)
		w.Write(text)
		w.Close()
		return b.Bytes()
	}
}

var packers = []struct {
	encoding string
	pack     func([]byte) []byte
}{
	{"gzip", packedWith(gzip.NewWriter)},
	{"GZIP", packedWith(gzip.NewWriter)},
	{"x-gzip", packedWith(gzip.NewWriter)},
	{"deflate", packedWith(zlib.NewWriter)},
	{"zlib", packedWith(zlib.NewWriter)},
	{"deflate", packedWith(func(w io.Writer) io.WriteCloser { f, _ := flate.NewWriter(w, 1); return f })},
	{"zstd", packedWith(func(w io.Writer) io.WriteCloser { z, _ := zstd.NewWriter(w); return z })},
	{"snappy", func(text []byte) []byte { return snappy.Encode(nil, text) }},
	{"snappy", packedWith(snappy.NewBufferedWriter)},
	{"x-snappy-framed", packedWith(snappy.NewBufferedWriter)},
	{"lz4", packedWith(lz4.NewWriter)},
}

func withEncoding(encoding string) *http.Request {
	return &http.Request{Header: http.Header{"Content-Encoding": {encoding}}}
}

func TestBodiesAreUnpackedAsShippersPackThem(t *testing.T) {
	text := []byte(strings.Repeat("one line\n", 1000))
	tooMuch := make([]byte, maxBody+1)
	for _, p := range packers {
		r, packed := withEncoding(p.encoding), p.pack(text)
		if got, err := unpack(packed, r); err != nil || !bytes.Equal(got, text) {
			t.Errorf("%s: got %d bytes, %v", p.encoding, len(got), err)
		}
		for cut := 1; cut < len(packed); cut++ {
			// Snappy's frames have no mark for their end, so what is cut between two is not noticed.
			const afterSnappysName = 10
			if got, err := unpack(packed[:cut], r); err == nil && !bytes.Equal(got, text) && cut != afterSnappysName {
				t.Errorf("%s: %d of its %d bytes pass for a whole body", p.encoding, cut, len(packed))
			}
		}
		if got, err := unpack(append(p.pack(text), packed...), r); err == nil && len(got) != 2*len(text) {
			t.Errorf("%s: of two streams in one body, %d bytes are taken without an error", p.encoding, len(got))
		}
		if _, err := unpack(p.pack(tooMuch), r); !errors.Is(err, errBodySize) {
			t.Errorf("%s: a body that unpacks to too much gives %v", p.encoding, err)
		}
	}
	if _, err := unpack(text, withEncoding("br")); err != errEncoding {
		t.Errorf("an unknown encoding gives %v", err)
	}
}

func TestOnlyABatchOfObjectsIsSplit(t *testing.T) {
	for body, want := range map[string]string{
		`[{"a":"],["},{"b":[{}]}]`:             "{\"a\":\"],[\"}\n{\"b\":[{}]}\n",
		"\n[\n  {\n    \"a\": \"<1>\"\n}]\r\n": "{\"a\":\"<1>\"}\n",
		`[{"a":1},2]`:                          "",
		"\ufeff[{},{}]":                        "{}\n{}\n",
		`[{"a": NaN}, {"b": 1},]`:              "{\"a\": NaN}\n{\"b\":1}\n",
		"[{\"a\":\"\t}\"},{}]":                 "{\"a\":\"\t}\"}\n{}\n",
		`{"a":"}{"}{"b":Infinity} {"c":{}}`:    "{\"a\":\"}{\"}\n{\"b\":Infinity}\n{\"c\":{}}\n",
		`{"a": 1}`:                             "",
		`{"a":1}{"b":2} and more`:              "",
		"{\"a\":1}{\"b\":2}\n{}\n":             "",
		`{user}{host}`:                         "",
		`[{"a":1}] [{"b":2}]`:                  "",
		`[]`:                                   "",
		"[{}]\n[{}]\n":                         "",
		`[{"cut":`:                             "",
		"[info] started\n":                     "",
	} {
		if want == "" {
			want = strings.TrimSuffix(body, "\n") + "\n"
		}
		p, err := jsonLines{}.split(new(http.Request), []byte(body), nil)
		if err != nil {
			t.Fatalf("%q gives %v", body, err)
		}
		got := ""
		for entry := range p.entries {
			got += string(entry) + "\n"
		}
		if got != want {
			t.Errorf("%q gives %q", body, got)
		}
	}
}
