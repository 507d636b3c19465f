package input

import (
	"context"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/host/journald"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// journal takes each of journald's records, in JSON, as an entry. It is the journald.Stream of its Reader.
type journal struct {
	dir string // empty for this machine's journal
	out *sink

	isBehind      bool
	troubledSince time.Time
	complaint     string
}

func newJournal(dir string) (adapter, string, error) {
	if dir == "" {
		return &journal{}, "of this machine", nil
	}
	dir, err := filepath.Abs(dir)
	return &journal{dir: dir}, dir, err
}

func (j *journal) source() string {
	if j.dir == "" {
		return "journal"
	}
	return "journal:" + j.dir
}

func (j *journal) folders() journald.Folders {
	if j.dir == "" {
		return journald.ThisMachine
	}
	return journald.Folders{Disk: []string{j.dir}}
}

func (j *journal) run(stop context.Context, out *sink) error {
	j.out = out
	looker := (*batching.Host)(out.host).LookerSinceStart(followInterval)
	defer looker.End()
	positions := map[string][]byte{}
	for _, slot := range out.host.Sources() {
		if source, key, _ := strings.Cut(slot, slotSeparator); source == j.source() {
			positions[key] = out.host.Position(slot)
		}
	}
	reader, err := journald.NewReader(j.folders(), positions, j)
	if err != nil {
		return err
	}
	defer reader.Close()
	for hasCaughtUp := false; ; {
		looker.Look()
		limit := lookEvery / 2
		isLast := out.catchUp.hasBegun() && !hasCaughtUp
		if isLast {
			limit = catchUpTime // a further round would also have what has come since
		}
		round, err := reader.Read(stop, limit)
		if stop.Err() != nil { // the next run starts from what was not handed over
			if round.Trouble != nil && !j.troubledSince.IsZero() {
				out.input.Report(emitter.SourceUnreadable, 0)
			}
			return nil
		}
		if err != nil {
			return err
		}
		out.signs.showLife()
		j.setBehind(round.IsBehind)
		j.reportTrouble(round.Trouble)
		mayLackFiles := round.Trouble != nil && j.complaint == "" // a trouble that lasts has its note
		if isLast && !round.IsBehind && !mayLackFiles {
			hasCaughtUp = true
			out.catchUp.done(out)
		}
		if !round.IsBehind {
			pause(stop, followInterval)
		}
	}
}

// setBehind marks the input as held back while it cannot read all that the files have in one round.
func (j *journal) setBehind(isBehind bool) {
	if isBehind && !j.isBehind {
		j.out.signs.blocked.Add(1)
	} else if !isBehind && j.isBehind {
		j.out.signs.blocked.Add(-1)
	}
	j.isBehind = isBehind
}

// reportTrouble seals a note only of one that lasts: a file that is just being made has no header yet.
func (j *journal) reportTrouble(trouble error) {
	switch {
	case trouble == nil:
		j.troubledSince, j.complaint = time.Time{}, ""
	case j.troubledSince.IsZero():
		j.troubledSince = time.Now()
	case time.Since(j.troubledSince) >= lookEvery:
		j.out.input.Report(emitter.SourceUnreadable, 0)
		if trouble.Error() != j.complaint {
			j.complaint = trouble.Error()
			j.out.log.Warn("cannot read all of the journal", "error", trouble)
		}
	}
}

func (j *journal) slot(key string) string { return j.source() + slotSeparator + key }

func (j *journal) Append(ctx context.Context, entry journald.Entry, key string, position []byte) error {
	var sender string
	if entry.User >= 0 {
		sender = "uid " + strconv.Itoa(entry.User)
	}
	if err := j.out.putAt(ctx, j.out.from("", sender), entry.JSON, moveTo(j.slot(key), position)); err != nil {
		return err
	}
	if entry.Facility < 0 {
		entry.Facility = userFacility
	}
	if entry.Severity < 0 {
		entry.Severity = len(severities) - 1
	}
	if j.out.rule.matches(entry.Facility, entry.Severity) {
		j.out.host.Flush()
	}
	return nil
}

func (j *journal) Refuse(ctx context.Context, why error, key string, position []byte) error {
	return untilThereIsRoom(ctx, func() error { return j.out.refuseAt(why, moveTo(j.slot(key), position)) })
}

func (j *journal) SetPosition(ctx context.Context, key string, position []byte) error {
	return untilThereIsRoom(ctx, func() error { return j.out.setPosition(moveTo(j.slot(key), position), false) })
}

func (j *journal) Note(trouble chain.SourceTrouble, count uint64, why string) {
	j.out.warn(why)
	j.out.input.Report(trouble, count)
}

func (j *journal) NoteLoss(seen chain.Cause, why string) {
	j.out.warn(why)
	j.out.reportSeen(emitter.SourceLost, seen)
}

// untilThereIsRoom tries again for as long as the buffer or the disk is full.
func untilThereIsRoom(ctx context.Context, try func() error) error {
	for {
		err := try()
		if err != errBufferFull && err != batching.ErrBackpressure {
			return err
		}
		if !pause(ctx, followInterval) {
			return context.Cause(ctx)
		}
	}
}
