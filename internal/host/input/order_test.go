package input

import (
	"context"
	"math"
	"os"
	"testing"
	"time"
)

func TestAFileThatWaitsDoesNotPassForRead(t *testing.T) {
	all, asOf := newFollowing(new(Config)), time.Now()
	follow := func(born int64) (*follower, bornFile) {
		f := all.newFollower(t.TempDir()+"/app.log", minOpenFiles)
		check(t, os.WriteFile(f.path, []byte("line\n"), 0o600))
		v, _ := versionAt(f.path)
		file, err := f.openChecked(v, false)
		check(t, err)
		t.Cleanup(func() { file.Close() })
		v.born = born
		l := &logFile{file: file, fileFacts: fileFacts{fileID: v.fileID}}
		l.saved = l.positionAt(l.at, false)
		f.add(l)
		f.owners.keepOnly(f, f.files)
		f.beginRound(time.Now())
		return f, v.bornFile()
	}
	_, first := follow(1)
	waiting, second := follow(2)
	waiting.head().earlier = &earlierFiles{sizes: map[bornFile]int64{first: math.MaxInt64}, asOf: asOf}

	ended, end := context.WithCancel(t.Context())
	end()
	trouble, err := waiting.readRound(ended)
	check(t, trouble)
	check(t, err)
	if all.owners.awaitReading(ended, new(follower), second, math.MaxInt64, asOf) {
		t.Error("a third file would be read before the second")
	}
}
