package record

import (
	"bytes"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// sample writes every kind of event, and returns the file as SIGKILL would leave it.
func sample(t testing.TB) (file []byte, events []any) {
	name := Name(t.TempDir(), "part", 0)
	w, err := Create(name, false)
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	load := workload.Random(1)
	load.Faults, load.Rebuild = nil, workload.Rebuild{}
	begin := Begin{Workload: load, Start: time.Unix(5, 0).UTC(), Hosts: []int{0}, FirstSeqs: []uint64{1}, Emitters: 1}
	// The first two hashes fight over one slot of the cache.
	ack := Ack{Server: 9, Time: 7, Size: 3, Signature: bytes.Repeat([]byte{4}, 64), First: 1, Leaves: []Hash{{1, 2, 3}, {1, 2, 4}}, Proof: []Hash{{}, {0xff, 0xff}}}
	saved := Saved{Host: 0, First: 1, Count: 2, ReceiptHash: Hash{1, 2, 3}, Time: 9}
	w.Begin(begin)
	w.Offering(Offering{time.Second})
	w.Refused(Refused{0, 3})
	w.Usage(Usage{CPU: 1})
	w.End(End{Stopped: true})
	w.Ack(&ack)
	w.Ack(&ack)
	w.Saved(saved)
	if file, err = os.ReadFile(name); err != nil {
		t.Fatal(err)
	}
	return file, []any{&begin, &Offering{time.Second}, &Refused{0, 3}, &Usage{CPU: 1}, &End{Stopped: true}, &ack, &ack, &saved}
}

func TestARecordCutAnywhereReadsAsAPrefix(t *testing.T) {
	file, want := sample(t)
	for size := range len(file) + 1 {
		got := []any{}
		err := read(bytes.NewReader(file[:size]), func(event any) error {
			got = append(got, event)
			return nil
		})
		if err != nil || !reflect.DeepEqual(got, want[:len(got)]) || size == len(file) != (len(got) == len(want)) {
			t.Fatalf("%d of %d bytes gave %d events, and the error %v", size, len(file), len(got), err)
		}
	}
}

func FuzzRead(f *testing.F) {
	file, _ := sample(f)
	f.Add(file)
	// The reader has a table of recent hashes, of 1 MiB.
	fuzz.Limit{Fixed: 1<<20 + 32<<10}.Run(f, func(_ *testing.T, file []byte) { read(bytes.NewReader(file), func(any) error { return nil }) })
}
