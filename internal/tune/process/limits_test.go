//go:build linux

package process

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestTheLimitOfAControlGroupIsFoundInBothVersions(t *testing.T) {
	for _, c := range []struct {
		membership, file string
		want             int64
	}{
		{"0::/a/b\n", "a/b/memory.max", 2048},
		{"0::/a/b\n", "a/memory.high", 2048},
		{"0::/a/b\n", "other/memory.max", math.MaxInt64},
		{"5:cpu:/x\n4:memory:/a/b\n0::/\n", "memory/a/b/memory.limit_in_bytes", 2048},
		{"4:memory:/docker/id\n", "memory/memory.limit_in_bytes", 2048},
		{"5:cpu:/a\n4:memory:/\n", "memory/a/memory.limit_in_bytes", math.MaxInt64},
	} {
		root := fstest.MapFS{
			"proc/self/cgroup":         {Data: []byte(c.membership)},
			"sys/fs/cgroup/memory.max": {Data: []byte("max\n")},
			"sys/fs/cgroup/" + c.file:  {Data: []byte("2048\n")},
		}
		if got := limitOfControlGroups(root); got != c.want {
			t.Errorf("in %q with %s, the limit is %d", c.membership, c.file, got)
		}
	}
}
