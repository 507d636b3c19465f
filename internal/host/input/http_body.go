package input

import (
	"bufio"
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

var errEncoding = rejection{http.StatusUnsupportedMediaType, "Content-Encoding must be gzip, deflate, zstd, snappy, lz4 or absent"}

// leastBodyRate is in bytes a second. A listener has only a few places for bodies, and one that trickles would keep its own for ever.
const leastBodyRate = 1 << 10

// A flowingBody may take any time, as long as it neither stands still nor trickles.
type flowingBody struct {
	body   io.Reader
	client *http.ResponseController
	due    time.Time // of its next byte, at leastBodyRate
}

func (b *flowingBody) Read(p []byte) (int, error) {
	b.client.SetReadDeadline(time.Now().Add(min(answerTimeout, time.Until(b.due))))
	n, err := b.body.Read(p)
	b.due = b.due.Add(time.Duration(n) * time.Second / leastBodyRate)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return n, errStalled
	}
	return n, err
}

// readBody returns what it has read also with an error.
func readBody(body io.Reader, claim *bufferClaim) ([]byte, error) {
	in := newScanner(body, 16<<10)
	in.claim = claim
	in.peek(maxBody + 1)
	read := in.take(in.buffered())
	if len(read) > maxBody {
		return read, errBodySize
	}
	if in.err != io.EOF {
		return read, fmt.Errorf("reading its body: %w", in.err)
	}
	return read, nil
}

// unpack undoes a body's Content-Encoding. It returns what it has unpacked also with an error, to be wiped.
func unpack(sent []byte, r *http.Request) ([]byte, error) {
	if encodingOf(r) == "" {
		return sent, nil
	}
	unpacked, err := unpacking(bytes.NewReader(sent), encodingOf(r))
	if err != nil {
		return nil, err
	}
	return readBody(unpacked, nil)
}

// encodingOf is empty for a body that is not packed. Two encodings make a name that is not known.
func encodingOf(r *http.Request) string {
	encoding := strings.ToLower(strings.Join(r.Header.Values("Content-Encoding"), ","))
	if encoding == "identity" {
		return ""
	}
	return encoding
}

// unpacking returns a reader of what a body was before it was packed. It starts no goroutine,
// whose copies of the text would escape seal.Erasing.
func unpacking(sent io.Reader, encoding string) (io.Reader, error) {
	if encoding == "" {
		return sent, nil
	}
	packed := bufio.NewReader(sent)
	unpacked, err := newDecoder(packed, encoding)
	return wholeBody{unpacked, packed}, err
}

// A wholeBody fails if its decoder ends before the body does, as deflate's does after its
// first stream. The rest would be confirmed, and be in no entry.
type wholeBody struct {
	unpacked io.Reader
	packed   *bufio.Reader
}

func (b wholeBody) Read(p []byte) (int, error) {
	n, err := b.unpacked.Read(p)
	if err != io.EOF {
		return n, err
	}
	if rest, _ := b.packed.Peek(1); len(rest) > 0 {
		return n, errors.New("more follows the end of what is packed")
	}
	return n, io.EOF
}

func newDecoder(packed *bufio.Reader, encoding string) (io.Reader, error) {
	switch encoding {
	case "gzip", "x-gzip":
		return gzip.NewReader(packed)
	case "deflate", "zlib":
		// HTTP means zlib's format by the first name too, but some clients leave its header out.
		if !hasZlibHeader(packed) {
			return flate.NewReader(packed), nil
		}
		return zlib.NewReader(packed)
	case "zstd":
		return zstd.NewReader(packed, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(32<<20))
	case "snappy", "x-snappy-framed":
		return unpackingSnappy(packed)
	case "lz4":
		return lz4.NewReader(packed), nil
	}
	return nil, errEncoding
}

func hasZlibHeader(packed *bufio.Reader) bool {
	const deflateMethod = 8
	header, err := packed.Peek(2)
	return err == nil && header[0]&15 == deflateMethod && (int(header[0])<<8|int(header[1]))%31 == 0
}

// unpackingSnappy takes frames or a single block, since clients send both under one name.
func unpackingSnappy(packed *bufio.Reader) (io.Reader, error) {
	const firstFrame = "\xff\x06\x00\x00sNaPpY"
	if start, _ := packed.Peek(len(firstFrame)); string(start) == firstFrame {
		return snappy.NewReader(packed), nil
	}
	block, err := readBody(packed, nil)
	defer clear(block)
	if err != nil {
		return nil, err
	}
	if size, _ := snappy.DecodedLen(block); size > maxBody {
		return nil, errBodySize
	}
	unpacked, err := snappy.Decode(nil, block)
	return bytes.NewReader(unpacked), err
}

// A refusedBody is still packed.
type refusedBody struct {
	sent []byte
	rest io.Reader // nil if sent is all of it
}

// open returns a reader of its text, however long that is.
func (b refusedBody) open(r *http.Request) (io.Reader, error) {
	if b.rest == nil {
		return unpacking(bytes.NewReader(b.sent), encodingOf(r))
	}
	// A body that has not come whole holds no turn at unpacking, and a decoder can take much memory.
	if encodingOf(r) != "" {
		return nil, errBodySize
	}
	return io.MultiReader(bytes.NewReader(b.sent), b.rest), nil
}
