package store

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func TestAPurgeFreesAFloodThatIsStillInALog(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := open(t, dir, Options{manual: true})
	flooder := newHost(0)
	must(t, s.Append(flooder.epochs(150, 8)))
	taken := func() int64 {
		logs, err := filepath.Glob(filepath.Join(dir, logDir, "*.log"))
		must(t, err)
		bytes := roomTaken(t, dir)
		for _, name := range logs {
			info, err := os.Stat(name)
			must(t, err)
			bytes += 512 * info.Sys().(*syscall.Stat_t).Blocks
		}
		return bytes
	}
	s.opts.Reserve = 1 << 60 // so that nothing fits
	before := taken()

	s.SetPolicy(purging(flooder.stream, 2))
	must(t, s.freePurged())
	after := taken()
	if after > before/2 {
		t.Errorf("%d bytes of %d are still taken", after, before)
	}
}

func TestHolesInALogSpareTheRestAndAreNeverClaimed(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		dir, flooder, other, m := t.TempDir(), newHost(0), newHost(2), model{}
		s := open(t, dir, Options{manual: true})
		for range 5 {
			records := append(flooder.epochs(30, 8), other.epochs(1, 2)...)
			must(t, s.Append(records))
			m.add(records...)
		}
		s.opts.Reserve = 1 << 60
		s.SetPolicy(purging(flooder.stream, 2))
		must(t, s.freePurged())
		s.opts.Reserve = 0
		if s.Losses() > 0 || s.Stats().Damaged > 0 {
			t.Error("the holes pass for damage")
		}

		suspended := purging(flooder.stream, trust.Suspended)
		if restarts {
			must(t, s.Close())
			s = open(t, dir, Options{manual: true, Policy: suspended})
		} else {
			s.SetPolicy(suspended)
		}
		for range 2 {
			if vouchesFor(t, s, flooder.stream, 45) {
				t.Error("it vouches for a hole")
			}
			tellsTheTruth(t, s, m)
			m.checkRange(t, s, flooder.stream, chain.Only(1))
			m.checkRange(t, s, other.stream, chain.Everything)
			records := other.epochs(1, 2)
			must(t, s.Append(records))
			m.add(records...)
			settle(t, s)
		}
	}
}
