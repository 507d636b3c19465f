package command

import (
	"bufio"
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// WriteEnrollments syncs nothing, since the same command makes the files again. It returns the
// hosts whose names are too long for a file, which must not cost the others their enrollments.
func WriteEnrollments(cmd *cobra.Command, dir string, enrollments []*trust.Enrollment) (tooLong []string, err error) {
	if dir == "" {
		out := bufio.NewWriter(cmd.OutOrStdout())
		for _, e := range enrollments {
			out.Write(identity.EncodeEnrollment(e))
		}
		return nil, out.Flush()
	}
	files := map[string][]byte{}
	for _, e := range enrollments {
		files[e.Host] = append(files[e.Host], identity.EncodeEnrollment(e)...)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	for host, file := range files {
		err := os.WriteFile(filepath.Join(dir, host+".pem"), file, 0o644)
		if errors.Is(err, syscall.ENAMETOOLONG) {
			tooLong = append(tooLong, host)
		} else if err != nil {
			return nil, err
		}
	}
	return tooLong, nil
}
