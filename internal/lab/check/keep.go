package check

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/shardwitness/shardwitness/rebuild"
)

// Keeping returns a rebuilder that also writes each host's entries to
// HOST.jsonl in a folder, and its report to HOST.report.json.
func Keeping(inner Rebuilder, dir string) Rebuilder {
	return func(ctx context.Context, request rebuild.Request, each func(rebuild.Entry) error) (*rebuild.Report, error) {
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return nil, err
		}
		f, err := os.Create(filepath.Join(dir, request.Host+".jsonl"))
		if err != nil {
			return nil, err
		}
		buffered := bufio.NewWriterSize(f, 64<<10)
		lines := json.NewEncoder(buffered)
		report, err := inner(ctx, request, func(e rebuild.Entry) error {
			line := struct {
				Seq  uint64 `json:"seq"`
				Data []byte `json:"data"`
			}{e.Seq, e.Data}
			return errors.Join(lines.Encode(line), each(e))
		})
		if err := errors.Join(err, buffered.Flush(), f.Close()); err != nil {
			return nil, err
		}
		text, err := json.Marshal(report)
		return report, errors.Join(err, os.WriteFile(filepath.Join(dir, request.Host+".report.json"), text, 0o644))
	}
}
