package spool

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
)

// This file reads what is left in the spool of a host that will never send it. An intruder may have
// had that folder, so it changes nothing there, relies on no order, and reads on past any damage.

const (
	// largestRemains bounds a file that is read. The emitter's are far smaller.
	largestRemains = 256 << 20
	// mostBadFrames bounds the places in one file that only look like a frame, since each costs a checksum.
	mostBadFrames = 256
)

// Remains calls each for every record that can still be read in a spool's folder, saved or not. The
// checkpoints of the state come first, and then the log in its order. Each record aliases the file that it is in.
//
// It returns what was wrong with the files, if anything. Only an error of each or of the folder itself ends it.
func Remains(folder fs.FS, each func(*Record) error) (damage []error, err error) {
	entries, err := fs.ReadDir(folder, ".")
	if err != nil {
		return nil, err
	}
	isState := func(entry fs.DirEntry) bool { return entry.Name() == stateFile }
	if at := slices.IndexFunc(entries, isState); at >= 0 {
		entries = slices.Concat(entries[at:at+1], entries[:at], entries[at+1:])
	}
	for _, entry := range entries {
		parse := parseRecord
		if isState(entry) {
			parse = parseCheckpointOfState
		} else if !strings.HasSuffix(entry.Name(), logSuffix) {
			continue
		}
		records, fault := readRemains(folder, entry, parse)
		if fault != nil {
			damage = append(damage, fmt.Errorf("%s: %w", entry.Name(), fault))
		}
		for _, record := range records {
			if err := each(record); err != nil {
				return nil, err
			}
		}
	}
	return damage, nil
}

// parseCheckpointOfState returns nil for a state that has none.
func parseCheckpointOfState(body []byte) (*Record, error) {
	state, err := parseState(body)
	if err != nil || len(state.Checkpoint) == 0 {
		return nil, err
	}
	return &Record{Stream: state.Stream, Epoch: state.Epoch, Checkpoint: state.Checkpoint, IsOfState: true}, nil
}

// readRemains returns the good records of a file, and the first thing that is wrong with it.
func readRemains(folder fs.FS, entry fs.DirEntry, parse func([]byte) (*Record, error)) (records []*Record, fault error) {
	file, err := readBounded(folder, entry)
	if err != nil {
		return nil, err
	}
	noteFault := func(offset int) {
		if fault == nil {
			fault = fmt.Errorf("%w at byte %d", ErrDamaged, offset)
		}
	}
	// Zeros at the end are room that was set aside.
	end := len(bytes.TrimRight(file, "\x00"))
	for at, badFrames := 0, 0; at < end && badFrames < mostBadFrames; {
		body, _, isFrame := parseFrame(file[at:])
		if !isFrame {
			noteFault(at)
			badFrames++
			skipped := bytes.Index(file[at+1:], []byte(magic))
			if skipped < 0 {
				break
			}
			at += 1 + skipped
			continue
		}
		record, err := parse(body)
		if err != nil {
			noteFault(at)
		} else if record != nil {
			records = append(records, record)
		}
		at += frameHead + len(body)
	}
	return records, fault
}

// readBounded follows no link and opens no pipe, since those lead out of the folder or never end.
func readBounded(folder fs.FS, entry fs.DirEntry) ([]byte, error) {
	if !entry.Type().IsRegular() {
		return nil, fmt.Errorf("%w: this is not a regular file", ErrDamaged)
	}
	f, err := folder.Open(entry.Name())
	if err != nil {
		return nil, err
	}
	defer f.Close()
	file, err := io.ReadAll(io.LimitReader(f, largestRemains+1))
	if err == nil && len(file) > largestRemains {
		return nil, fmt.Errorf("%w: no emitter writes so large a file", ErrDamaged)
	}
	return file, err
}
