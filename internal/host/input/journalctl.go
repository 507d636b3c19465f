package input

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A journalctl is one run of that program.
type journalctl struct {
	cmd    *exec.Cmd
	output *os.File
	in     *scanner // reads output through Read

	// look, if not nil, is called about once a second while records are being asked for. isQuiet means
	// that nothing has come since the last call. An error ends the reading.
	look     func(isQuiet bool) error
	nextLook time.Time
	isQuiet  bool
}

func startJournalctl(ctx context.Context, out *sink, look func(isQuiet bool) error, args []string) (*journalctl, error) {
	output, input, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer input.Close()
	cmd := exec.CommandContext(ctx, "journalctl", slices.Concat(args, []string{"--all", "--output=export"})...)
	cmd.Env = append(os.Environ(), "SYSTEMD_COLORS=0")
	cmd.Stdout, cmd.Stderr = input, complaints{out}
	if err := cmd.Start(); err != nil {
		output.Close()
		return nil, err
	}
	limitMemory(cmd.Process.Pid)
	c := &journalctl{cmd: cmd, output: output, look: look, nextLook: time.Now().Add(lookEvery), isQuiet: true}
	c.in = newScanner(c, 64<<10)
	return c, nil
}

// limitMemory has journalctl fail over a huge record. The kernel might
// otherwise kill it, and the emitter with it. If no limit can be set, it runs without one.
func limitMemory(pid int) {
	var limit unix.Rlimit
	if unix.Prlimit(pid, unix.RLIMIT_DATA, nil, &limit) == nil && limit.Cur > journalctlMemory {
		limit.Cur = journalctlMemory
		unix.Prlimit(pid, unix.RLIMIT_DATA, &limit, nil)
	}
}

func (c *journalctl) Read(p []byte) (int, error) {
	if c.look == nil {
		return c.output.Read(p)
	}
	for {
		if !time.Now().Before(c.nextLook) {
			if err := c.look(c.isQuiet); err != nil {
				return 0, err
			}
			c.nextLook = time.Now().Add(lookEvery)
			c.isQuiet = true
		}
		c.output.SetReadDeadline(c.nextLook)
		n, err := c.output.Read(p)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			c.isQuiet = false
			return n, err
		}
	}
}

// each calls take with one record after another, until that or the reading fails, and then ends
// the program. If the program ends first, it returns io.EOF, or errJournalctl if that has failed.
func (c *journalctl) each(take func(*journalRecord) error) (err error) {
	defer c.output.Close()
	defer c.in.wipe()
	for err == nil {
		var record *journalRecord
		record, err = c.in.journalRecord()
		if err == nil {
			err = take(record)
		}
		record.wipe()
	}
	if err != io.EOF {
		c.cmd.Process.Kill()
	}
	exit := c.cmd.Wait()
	if err == io.EOF && exit != nil {
		return fmt.Errorf("%w: %w", errJournalctl, exit)
	}
	if err == errNotExport {
		return fmt.Errorf("%w: %w", errJournalctl, err)
	}
	return err
}

// findUnprintable returns the record that a seek leads to, if journalctl can name it, and fails
// when it is asked for that one alone.
func findUnprintable(ctx context.Context, out *sink, files []string, seek string) (c cursor, isFound bool) {
	args := slices.Concat(files, []string{seek, "--lines=0", "--show-cursor", "--quiet"})
	said, _ := exec.CommandContext(ctx, "journalctl", args...).Output()
	_, text, isNamed := strings.Cut(string(said), "-- cursor: ")
	if !isNamed {
		return cursor{}, false
	}
	c = parseCursor(strings.TrimSpace(text))
	program, err := startJournalctl(ctx, out, nil, slices.Concat(files, []string{"--cursor=" + c.text, "--lines=1"}))
	if err != nil {
		return cursor{}, false
	}
	err = program.each(func(*journalRecord) error { return nil })
	return c, errors.Is(err, errJournalctl) && ctx.Err() == nil
}

// complaints logs what journalctl writes to its standard error.
type complaints struct{ out *sink }

func (c complaints) Write(p []byte) (int, error) {
	c.out.warn("journalctl says", "text", string(bytes.TrimSpace(p)))
	return len(p), nil
}
