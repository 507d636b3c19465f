package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A job is one process.
type job struct {
	name     string
	dir      string
	command  []string
	env      []string
	expected cost

	// A job with real processes or a real clock has ownCores. One without only
	// computes, and minds no delay: it runs in the background, on whatever is idle.
	ownCores int
	// Other jobs follow from one that isAwaited, so it starts at once and goes before the rest of the background.
	isAwaited bool

	// then runs if the process has succeeded. It may still fail the job, and returns the jobs that waited for it.
	then func() ([]*job, error)
}

// A result is how a job has ended.
type result struct {
	*job
	took   cost
	output []byte // if it has failed
	err    error
	next   []*job
}

func (j *job) isBackground() bool { return j.ownCores == 0 }

// run runs the job, on the given cores unless it is in the background.
func (j *job) run(ctx context.Context, cores []int) result {
	r := result{job: j}
	// With a pipe in place of this file, a process that a test leaves behind would keep the job from ending.
	output, err := os.CreateTemp("", "queue-output")
	if err != nil {
		r.err = err
		return r
	}
	defer os.Remove(output.Name())
	defer output.Close()

	cmd := j.process(ctx, cores)
	cmd.Stdout, cmd.Stderr = output, output
	began := time.Now()
	r.err = cmd.Run()
	r.took.wall = time.Since(began).Seconds()
	if cmd.ProcessState != nil {
		r.took.processor = (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds()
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

func (j *job) process(ctx context.Context, cores []int) *exec.Cmd {
	var prefix []string
	switch {
	case j.isAwaited:
		prefix = []string{"nice", "-n", "10"}
	case j.isBackground():
		prefix = []string{"nice", "-n", "19"}
	default:
		var numbers []string
		for _, core := range cores {
			numbers = append(numbers, strconv.Itoa(core))
		}
		prefix = []string{"taskset", "-c", strings.Join(numbers, ",")}
	}
	cmd := exec.CommandContext(ctx, prefix[0], append(prefix[1:], j.command...)...)
	cmd.Dir = j.dir
	cmd.Env = append(cmd.Environ(), j.env...)
	// Linux may share a core evenly among sessions, and each server of the lab has one. A test that stayed
	// in the queue's session would split that one share with all other jobs, and be starved by its own servers.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: !j.isBackground(), Setpgid: j.isBackground()}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}
