package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// firstSign matches the first lines that say why a test has failed.
var firstSign = regexp.MustCompile(`(?m)^(--- FAIL|panic:|fatal error:|WARNING: DATA RACE)(.*\n){1,6}`)

const longestExcerpt = 1500

// sumUp names the failures again, since their output may be far above, and keeps that output in the folder.
func sumUp(out io.Writer, results []result, folder string) (err error) {
	failed, processor := 0, 0.0
	for _, r := range results {
		processor += r.took.processor
		if r.err == nil {
			continue
		}
		failed++
		path, keepErr := keepOutput(r, folder)
		err = errors.Join(err, keepErr)
		fmt.Fprintf(out, "\nFAILED %s\n%s\n  Its output:      %s\n  To run it again: make test JOB=%s\n", r.name, excerpt(r.output), path, r.name)
	}
	if failed > 0 {
		return errors.Join(err, fmt.Errorf("%d of %d jobs failed, in %.0f s of processor time", failed, len(results), processor))
	}
	fmt.Fprintf(out, "All %d jobs passed, in %.0f s of processor time.\n", len(results), processor)
	return nil
}

// excerpt returns the first sign of a test's failure, or else the end of the output.
func excerpt(output []byte) string {
	text := output[max(len(output)-longestExcerpt, 0):]
	if sign := firstSign.Find(output); sign != nil {
		text = sign[:min(len(sign), longestExcerpt)]
	}
	return strings.TrimSpace(string(text))
}

// keepOutput writes to a new file, so that neither a repeat nor a second run wipes out a rare failure.
func keepOutput(r result, folder string) (path string, _ error) {
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return "", err
	}
	file, err := os.CreateTemp(folder, fileNameOf(r.name)+"-*.log")
	if err != nil {
		return "", err
	}
	_, err = fmt.Fprintf(file, "%s\nFAILED %s, after %.0f s: %v\n", r.output, r.name, r.took.wall, r.err)
	return filepath.Clean(file.Name()), errors.Join(err, file.Close())
}

func fileNameOf(job string) string { return strings.NewReplacer(":", "-", "/", "-").Replace(job) }
