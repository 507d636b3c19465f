package record

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// List returns the records in a folder, those of one part in the order of its starts.
func List(dir string) (names []string, err error) {
	files, err := os.ReadDir(dir)
	for _, f := range files {
		if strings.HasSuffix(f.Name(), Suffix) {
			names = append(names, filepath.Join(dir, f.Name()))
		}
	}
	return names, err
}

// Name returns where a part of the hosts records its start with the given number.
func Name(dir, part string, start int) string {
	return filepath.Join(dir, fmt.Sprintf("%s.%04d%s", part, start, Suffix))
}

// ReadFile calls each for the events of a record, which it may keep: a pointer
// to Begin, Offering, Refused, Ack, Saved, Usage or End.
func ReadFile(name string, each func(event any) error) error {
	f, err := os.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := read(bufio.NewReaderSize(f, 1<<20), each); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func read(r io.Reader, each func(event any) error) error {
	var body bytes.Buffer
	take := func(n int) error {
		body.Reset()
		_, err := io.CopyN(&body, r, int64(n))
		return err
	}
	err := take(len(magic))
	if err == nil && body.String() != magic {
		return errors.New("not a record of this version of swlab")
	}
	hashes := new(cache)
	for err == nil {
		if err = take(4); err != nil {
			break
		}
		size := binary.BigEndian.Uint32(body.Bytes())
		if size == 0 || size > maxEvent {
			return codec.ErrMalformed
		}
		if err = take(int(size)); err != nil {
			break
		}
		var event any
		if event, err = decode(body.Bytes()[0], codec.NewReader(body.Bytes()[1:]), hashes); err == nil {
			err = each(event)
		}
	}
	if err == io.EOF {
		return nil
	}
	return err
}

func decode(kind byte, r *codec.Reader, hashes *cache) (event any, err error) {
	number := func() uint64 { return r.Uvarint(math.MaxInt64) }
	switch kind {
	case kindBegin:
		return decodeBegin(r.Rest())
	case kindUsage:
		event = new(Usage)
		err = json.Unmarshal(r.Rest(), event)
	case kindEnd:
		event = new(End)
		err = json.Unmarshal(r.Rest(), event)
	case kindOffering:
		event = &Offering{time.Duration(r.I64())}
	case kindRefused:
		event = &Refused{int(number()), number()}
	case kindSaved:
		event = &Saved{Host: int(number()), First: number(), Count: number(), Time: r.I64(), ReceiptHash: hashes.read(r)}
	case kindAck:
		a := &Ack{Server: r.U8(math.MaxUint8), Time: r.I64(), ClusterVersion: r.U32()}
		a.Size = uint32(r.Uvarint(math.MaxUint32))
		a.First = uint32(r.Uvarint(math.MaxUint32))
		a.Load = r.U8(math.MaxUint8)
		a.Keys = hashes.read(r)
		left, right := hashes.read(r), hashes.read(r)
		a.Signature, a.Leaves, a.Proof = append(left[:], right[:]...), hashes.readList(r), hashes.readList(r)
		event = a
	default:
		r.Fail()
	}
	return event, errors.Join(err, r.Done())
}

func decodeBegin(text []byte) (*Begin, error) {
	v := new(Begin)
	if err := json.Unmarshal(text, v); err != nil {
		return nil, err
	}
	if v.Workload == nil || len(v.Hosts) != len(v.FirstSeqs) {
		return nil, codec.ErrMalformed
	}
	for _, host := range v.Hosts {
		if host < 0 || host >= v.Workload.Hosts {
			return nil, codec.ErrMalformed
		}
	}
	return v, v.Workload.Check()
}

func (c *cache) read(r *codec.Reader) (h Hash) {
	if high := int(r.U8(fresh)); high != fresh {
		return c[(high<<8|int(r.U8(math.MaxUint8)))%len(c)]
	}
	r.Fill(h[:])
	c[c.slot(&h)] = h
	return h
}

func (c *cache) readList(r *codec.Reader) []Hash {
	list := make([]Hash, r.Count(1<<20, 2))
	for i := range list {
		list[i] = c.read(r)
	}
	return list
}
