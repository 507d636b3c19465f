//go:build integration

package store

import (
	"errors"
	"os"
	"testing"
)

func TestTheObjectOfDamagedIndexesOutlastsTheirMend(t *testing.T) {
	t.Parallel()
	remote, dir := startS3(t), t.TempDir()
	s := open(t, dir, remote.options())
	m := history(t, s, newHost(0))
	must(t, s.moveSegments())
	indexes := s.path(s.view.Load().segments[0])
	must(t, errors.Join(s.Close(), os.Truncate(indexes, 0)))

	s = open(t, dir, remote.options())
	look(t, s)
	must(t, errors.Join(s.mergeSegments(), s.removeUnwanted()))
	must(t, errors.Join(s.checkObjects(), s.verifySegments(), s.verifyObjects(), s.settleObjects()))
	m.check(t, s)
}
