package catalogue

import (
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// An Account is what the store knows of its segments and streams.
type Account struct {
	Segments map[uint64]*Segment // by id
	Streams  map[chain.Stream]Stream
	// Punchable gives the epoch from which each stream may have holes. It is nil if it was never saved.
	Punchable map[chain.Stream]uint32
}

// Changes are what the catalogue lacks of an account.
type Changes struct {
	Segments  map[uint64]*Segment     // nil for one that no longer counts
	Streams   []ChangedStream         // they are written soonest if they are about in order
	Punchable map[chain.Stream]uint32 // nil if it has not changed
}

// A ChangedStream is the key and the value of a stream.
type ChangedStream struct {
	Name chain.Stream
	Stream
}

// A Version tells the state of a file in which all its blocks were written or read from its other states.
type Version struct {
	Mounted int64 // stands for its time of change, and for the mounting of its file system
	Lasting int64 // stands for that time, and for its device; 0 if that cannot be known again
}

// A Segment is the value of a segment's key.
type Segment struct {
	segment.Info
	Verified Version // of its file in the data folder
	Object   Version // the same of its object, if that is on a disk
	Marks    []int64
	Cut      bool
	CutTo    int64
}

// A Stream is the value of a stream's key.
type Stream struct {
	Stamp    uint64 // of the owner
	Last     uint32
	Cut      *trust.Cut // or nil
	Unpurged uint32     // the holdings leave out all later epochs
	Holdings *chain.Holdings
}

// LoadAccount fails unless the account is that of the owner with some stamp. It comes first after each opening, since it loads the packs too.
func (c *Catalogue) LoadAccount(stamp uint64) (Account, error) {
	a := Account{Segments: map[uint64]*Segment{}, Streams: map[chain.Stream]Stream{}}
	err := errors.Join(c.scanAll(keyPunchable, func(_, value *codec.Reader) {
		a.Punchable = readPunchable(value)
	}), c.scanAll(keySegment, func(key, value *codec.Reader) {
		if isPacksMark := key.Len() == 0; !isPacksMark {
			a.Segments[key.U64()] = new(readSavedSegment(value))
		}
	}), c.scanAll(keyStream, func(key, value *codec.Reader) {
		var name chain.Stream
		name.Read(key)
		a.Streams[name] = readSavedStream(value)
		if a.Streams[name].Stamp != stamp {
			// Another server's holdings are not true here. Such a catalogue
			// counts as damaged: it has nothing that its owner cannot make again.
			value.Fail()
		}
	}))
	if err != nil {
		return a, err
	}
	return a, c.loadPacks(a.Segments)
}

// WriteAccount writes some changes in one batch, so a crash leaves the streams' keys true of the segments that have keys.
func (c *Catalogue) WriteAccount(changes Changes) (err error) {
	if len(changes.Streams)+len(changes.Segments) == 0 && changes.Punchable == nil {
		return nil
	}
	const usualStream = 320 // bytes
	batch := c.db.NewBatchWithSize(usualStream * len(changes.Streams))
	defer batch.Close()
	if changes.Punchable != nil {
		err = batch.Set([]byte{keyPunchable}, appendPunchable(nil, changes.Punchable), nil)
	}
	var key, value []byte
	for _, saved := range changes.Streams {
		key, value = saved.Name.Append(append(key[:0], keyStream)), saved.append(value[:0])
		err = errors.Join(err, batch.Set(key, value, nil))
	}
	for id, saved := range changes.Segments {
		if saved == nil {
			err = errors.Join(err, batch.Delete(segmentKey(id), nil))
		} else {
			err = errors.Join(err, batch.Set(segmentKey(id), saved.append(nil), nil))
		}
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err != nil {
		c.Fail(err)
	}
	c.unsaved.Store(true)
	return err
}

func (saved *Segment) append(b []byte) []byte {
	b = codec.U64(codec.I64(codec.I64(b, saved.Size), saved.RemoteSize), saved.Pieces)
	for _, t := range [...]int64{saved.Since, saved.Written, saved.Oldest, saved.Newest, saved.Verified.Mounted} {
		b = codec.I64(b, t)
	}
	b = codec.I64(codec.Bool(b, saved.Cut), saved.CutTo)
	b = codec.Uvarint(b, len(saved.Marks))
	for _, mark := range saved.Marks {
		b = codec.I64(b, mark)
	}
	return codec.I64(codec.I64(codec.I64(b, saved.Verified.Lasting), saved.Object.Mounted), saved.Object.Lasting)
}

func readSavedSegment(r *codec.Reader) (saved Segment) {
	saved.Info = segment.Info{Size: r.I64(), RemoteSize: r.I64(), Pieces: r.U64(), Since: r.I64(), Written: r.I64(), Oldest: r.I64(), Newest: r.I64()}
	saved.Verified.Mounted, saved.Cut, saved.CutTo = r.I64(), r.Bool(), r.I64()
	for range r.Count(frame.MaxSize, 8) {
		saved.Marks = append(saved.Marks, r.I64())
	}
	if r.Len() > 0 { // an older release has written no more
		saved.Verified.Lasting, saved.Object.Mounted, saved.Object.Lasting = r.I64(), r.I64(), r.I64()
	}
	return saved
}

// append writes the cut with the holdings. They count records below it that
// merges have since removed, so it must not fall if the cuts file is lost.
func (saved Stream) append(b []byte) []byte {
	b = codec.U64(b, saved.Stamp)
	b = codec.U32(b, saved.Last)
	b = trust.AppendOptionalCut(b, saved.Cut)
	b = codec.U32(b, saved.Unpurged)
	if saved.Holdings == nil {
		return new(chain.Holdings).Append(b)
	}
	return saved.Holdings.Append(b)
}

func readSavedStream(r *codec.Reader) Stream {
	saved := Stream{Stamp: r.U64(), Last: r.U32(), Cut: trust.ReadOptionalCut(r), Unpurged: r.U32(), Holdings: new(chain.Holdings)}
	saved.Holdings.Read(r)
	return saved
}

func appendPunchable(b []byte, punchable map[chain.Stream]uint32) []byte {
	for _, name := range slices.SortedFunc(maps.Keys(punchable), chain.Stream.Compare) {
		b = name.Append(b)
		b = codec.U32(b, punchable[name])
	}
	return b
}

func readPunchable(r *codec.Reader) map[chain.Stream]uint32 {
	from := map[chain.Stream]uint32{}
	for r.Err() == nil && r.Len() > 0 {
		var name chain.Stream
		name.Read(r)
		from[name] = r.U32()
	}
	return from
}
