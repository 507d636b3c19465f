package input

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"

	"github.com/shardwitness/shardwitness/emitter"
)

// A machine that has lost the state of its upload sends its records again, and the collector gives
// them new numbers. If the originals are gone, nothing proves that they are copies, so they are
// read. But a machine uploads in order. So the position has the date of each machine's last
// record, and a note is sealed where its dates go back (R25). An upload that is merely behind
// the others gets none.

// uploadDates has the date of the last record that was read of each machine that uploads.
type uploadDates map[string]uint64

// machinePrefix begins their keys in a position. No series or boot has such a key.
const machinePrefix = "m"

// machineKey returns who wrote r. The ids are hashed only to make them short and free of spaces.
// A record that names no machine goes by its boot.
func machineKey(r *journalRecord) (key string, namesMachine bool) {
	id := fnv.New32a()
	machine := r.values["_MACHINE_ID"]
	if len(machine) == 0 {
		id.Write([]byte(r.cursor.boot))
	}
	// Each namespace has a journald of its own, and is uploaded by itself.
	for _, part := range slices.Concat(machine, r.values["_NAMESPACE"]) {
		id.Write(part)
	}
	return fmt.Sprintf("%s%x", machinePrefix, id.Sum32()), len(machine) > 0
}

// mayBeSentAgain reports whether an uploaded record at c may repeat one that was read. lastDate
// is that of its machine's last record, or zero.
//
// Records that came in together have one date, so an equal date counts only in a new series.
// Containers share a boot, so the same holds for an earlier date if the record names no machine.
func mayBeSentAgain(c cursor, lastDate uint64, namesMachine bool) bool {
	beginsSeries := c.number == 1
	if beginsSeries {
		return c.realtime <= lastDate
	}
	return namesMachine && c.realtime < lastDate
}

// noteRepeatedUpload is called for each record before the position is moved past it.
func (j *journal) noteRepeatedUpload(r *journalRecord) {
	if !j.writerOf(r.cursor.series).isUpload {
		return
	}
	key, namesMachine := machineKey(r)
	if mayBeSentAgain(r.cursor, j.uploads[key], namesMachine) {
		j.out.warn("the dates of a machine's upload go back, so its records may be in the stream twice")
		j.out.input.Report(emitter.SourceDropped, 0)
	}
	j.setUploadDate(key, r.cursor.realtime)
}

// setUploadDate makes room for a new machine by forgetting the one whose date is oldest.
func (p *journalPosition) setUploadDate(key string, date uint64) {
	if p.uploads == nil {
		p.uploads = uploadDates{}
	}
	if _, isKnown := p.uploads[key]; !isKnown && len(p.uploads) >= mostUploadDates {
		byDate := func(a, b string) int { return cmp.Compare(p.uploads[a], p.uploads[b]) }
		delete(p.uploads, slices.MinFunc(slices.Collect(maps.Keys(p.uploads)), byDate))
	}
	p.uploads[key] = date
}
