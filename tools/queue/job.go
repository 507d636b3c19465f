package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"sync/atomic"
	"syscall"
	"time"
)

// A job is one process.
type job struct {
	name    string
	dir     string
	command []string
	env     []string

	// A background job only computes, and minds no delay. It gets what the others leave of the processors.
	isBackground bool
	// A job with aloneUntil needs much of the machine. Until it has printed that text, only background jobs run beside it.
	aloneUntil string
	output     atomic.Pointer[os.File] // once it runs

	// then runs if the process has succeeded. It may still fail the job, and returns the jobs that waited for it.
	then func() ([]*job, error)
}

// A result is how a job has ended.
type result struct {
	*job
	cost
	output []byte
	err    error
	next   []*job
}

// again returns another run of a test's job.
func (j *job) again() *job {
	return &job{name: j.name, dir: j.dir, command: j.command, env: j.env, isBackground: j.isBackground, aloneUntil: j.aloneUntil, then: j.then}
}

func (j *job) isAlone() bool {
	output := j.output.Load()
	if j.aloneUntil == "" || output == nil {
		return j.aloneUntil != ""
	}
	printed, _ := os.ReadFile(output.Name()) // if that fails, the job stays alone to its end
	return !bytes.Contains(printed, []byte(j.aloneUntil))
}

func (j *job) run(ctx context.Context) result {
	r := result{job: j}
	// With a pipe in place of this file, a process that a test leaves behind would keep the job from ending.
	output, err := os.CreateTemp("", "queue-output")
	if err != nil {
		r.err = err
		return r
	}
	defer os.Remove(output.Name())
	defer output.Close()
	j.output.Store(output)

	command := j.command
	if j.isBackground {
		niceness := "19"
		if j.then != nil {
			niceness = "10" // others wait for it
		}
		command = append([]string{"nice", "-n", niceness}, command...)
	}
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Dir = j.dir
	cmd.Env = append(cmd.Environ(), j.env...)
	cmd.Stdout, cmd.Stderr = output, output
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	began := time.Now()
	r.err = cmd.Run()
	r.wall = time.Since(began).Seconds()
	if cmd.ProcessState != nil {
		r.processor = (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds()
	}
	if r.err == nil && j.then != nil {
		r.next, r.err = j.then()
	}
	if r.err != nil {
		r.output, err = os.ReadFile(output.Name())
		r.err = errors.Join(r.err, err)
	}
	return r
}

// firstSign matches the first lines that say why a test has failed.
var firstSign = regexp.MustCompile(`(?m)^(--- FAIL|panic:|fatal error:|WARNING: DATA RACE)(.*\n){1,6}`)

// sumUp names the failures again, since their output may be far above.
func sumUp(out io.Writer, results []result) error {
	failed, processor := 0, 0.0
	for _, r := range results {
		processor += r.processor
		if r.err != nil {
			failed++
			fmt.Fprintf(out, "FAILED %s\n%.1500s\n", r.name, firstSign.Find(r.output))
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d of %d jobs failed", failed, len(results))
	}
	fmt.Fprintf(out, "All %d jobs passed, in %.0f s of processor time.\n", len(results), processor)
	return nil
}
