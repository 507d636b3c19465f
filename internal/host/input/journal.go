package input

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
)

// journal takes each of journald's records, as journalctl prints it in JSON, as
// an entry. Its cursor is the position.
type journal struct {
	dir     string // empty for this machine's journal
	cursor  string // of the last record handed over, without its hash
	numbers journalNumbers
}

func newJournal(dir string) (adapter, string, error) {
	if _, err := exec.LookPath("journalctl"); err != nil {
		return nil, "", err
	}
	if dir == "" {
		return &journal{}, "of this machine", nil
	}
	dir, err := filepath.Abs(dir)
	if err == nil {
		_, err = os.Stat(dir)
	}
	return &journal{dir: dir}, dir, err
}

func (j *journal) source() string {
	if j.dir == "" {
		return "journal"
	}
	return "journal:" + j.dir
}

func (j *journal) run(stop context.Context, out *sink) error {
	j.cursor = string(out.host.Position(j.source()))
	for {
		if err := j.follow(stop, out); err != nil || stop.Err() != nil {
			return err
		}
		out.log.Warn("journalctl has ended, and will be started again")
		out.input.Report(emitter.SourceUnreadable, 0)
		if !pause(stop, 2*time.Second) {
			return nil
		}
	}
}

func (j *journal) arguments() []string {
	// Without --merge, --follow keeps to the latest boot, even with --boot=all or a cursor.
	args := []string{"--follow", "--no-tail", "--merge", "--all", "--output=json"}
	if j.dir != "" {
		args = append(args, "--directory="+j.dir)
	}
	if j.cursor != "" {
		// Not --after-cursor: if that record is gone, it skips the oldest one left.
		args = append(args, "--cursor="+j.cursor)
	}
	return args
}

// follow runs journalctl once. What it has read but not handed over is no loss,
// since the next run starts from the cursor.
func (j *journal) follow(stop context.Context, out *sink) error {
	running, kill := context.WithCancel(stop)
	defer kill()
	cmd := exec.CommandContext(running, "journalctl", j.arguments()...)
	cmd.Env = append(os.Environ(), "SYSTEMD_COLORS=0")
	cmd.Stderr = complaints{out}
	records, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		out.warn("cannot start journalctl", "error", err)
		return nil
	}
	err = j.read(running, records, out)
	kill()
	cmd.Wait()
	if stop.Err() != nil {
		return nil
	}
	return err
}

// read returns only the emitter's errors.
func (j *journal) read(ctx context.Context, records io.Reader, out *sink) error {
	in := newScanner(records, 64<<10)
	defer in.wipe()
	source := j.source()
	j.numbers = journalNumbers{}
	j.numbers.missingBefore(j.cursor)
	for resuming := j.cursor != ""; ; {
		line, err := in.line()
		if err == errTooLarge {
			out.refuse(1, err)
			clear(j.numbers) // its number is not known, and must not count as missing too
			continue
		}
		if err != nil || in.err != nil { // journalctl ends every whole record with a newline
			return nil
		}
		cursor, facility, severity, err := parseJournal(line)
		if err != nil {
			out.warn("journalctl printed something that is not a record", "error", err)
			continue
		}
		cursor = withoutHash(cursor)
		missing := j.numbers.missingBefore(cursor)
		if resuming {
			if resuming = false; cursor == j.cursor {
				continue
			}
			out.log.Warn("the last record read is no longer in the journal, so later ones may be gone unread too")
			out.input.Report(emitter.SourceLost, missing)
		} else if missing > 0 {
			out.warn("records are missing from the journal", "count", missing)
			out.input.Report(emitter.SourceDropped, missing)
		}
		if err := out.putAt(ctx, line, source, []byte(cursor)); err != nil {
			return err
		}
		j.cursor = cursor
		if out.rule.matches(facility, severity) {
			out.host.Flush()
		}
	}
}

// parseJournal reads the fields that say where a record is and how grave it is.
func parseJournal(line []byte) (cursor string, facility, severity int, err error) {
	var record struct {
		Cursor string `json:"__CURSOR"`
		// Any program may log these, repeated or in binary, which makes them arrays.
		// Those are not decoded, since they would take forty times their size.
		Facility json.RawMessage `json:"SYSLOG_FACILITY"`
		Severity json.RawMessage `json:"PRIORITY"`
	}
	if err = json.Unmarshal(line, &record); err == nil && record.Cursor == "" {
		err = errors.New("it has no cursor")
	}
	number := func(field json.RawMessage, otherwise int) int {
		var text string
		if json.Unmarshal(field, &text) != nil {
			return otherwise
		}
		if n, err := strconv.Atoi(text); err == nil {
			return n
		}
		return otherwise
	}
	return record.Cursor, number(record.Facility, userFacility), number(record.Severity, len(severities)-1), err
}

// complaints logs what journalctl writes to its standard error.
type complaints struct{ out *sink }

func (c complaints) Write(p []byte) (int, error) {
	c.out.log.Warn("journalctl says", "text", string(bytes.TrimSpace(p)))
	return len(p), nil
}
