package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"reflect"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// Offered is an entry as Dump prints it.
type Offered struct {
	Host   int    `json:"host"`
	N      uint64 `json:"n"`
	Due    int64  `json:"due_us"`
	Urgent bool   `json:"urgent,omitzero"`
	Data   []byte `json:"data"`
}

// Dump prints the records in a folder for other programs to check, as lines of
// JSON with one key, the kind of event. Each Offering is replaced by the entries
// that it announces.
func Dump(to io.Writer, dir string) error {
	names, err := List(dir)
	buffered := bufio.NewWriter(to)
	for i := 0; i < len(names) && err == nil; i++ {
		d := &dumper{out: json.NewEncoder(buffered)}
		err = errors.Join(d.out.Encode(map[string]string{"record": filepath.Base(names[i])}), ReadFile(names[i], d.event))
	}
	return errors.Join(err, buffered.Flush())
}

type dumper struct {
	out       *json.Encoder
	begin     *Begin
	plan      *workload.Plan
	schedules []*workload.Schedule
}

func (d *dumper) event(event any) error {
	switch e := event.(type) {
	case *Offering:
		return d.offered(e.Until)
	case *Begin:
		d.begin, d.plan, d.schedules = e, e.Workload.Plan(), nil
		for i, host := range e.Hosts {
			d.schedules = append(d.schedules, d.plan.Schedule(host))
			d.schedules[i].SkipTo(e.From)
		}
	}
	return d.print(event)
}

func (d *dumper) offered(until time.Duration) error {
	for i, s := range d.schedules {
		for host := d.begin.Hosts[i]; s.At < until; s.Next() {
			if err := d.print(&Offered{host, s.N, d.begin.Start.Add(s.At).UnixMicro(), s.Urgent, d.plan.Entry(nil, host, s.Arrival)}); err != nil {
				return fmt.Errorf("printing: %w", err)
			}
		}
	}
	return nil
}

func (d *dumper) print(event any) error {
	return d.out.Encode(map[string]any{strings.ToLower(reflect.TypeOf(event).Elem().Name()): event})
}
