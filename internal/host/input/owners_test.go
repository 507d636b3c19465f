package input

import (
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFileHasOneOwnerAndOnlyAStartChangesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, a, b, file := newOwners(2), new(follower), new(follower), version{device: 1}
		if !o.take(a, file, nil, fromItsEnd) || !o.take(b, file, nil, byName) || o.take(a, file, nil, byName) {
			t.Error("at a start the better claim has to win, and of equals the first")
		}
		o.awaitOthers(t.Context()) // the other follower hangs
		if waited := time.Since(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)); waited != longestWaitForOthers {
			t.Errorf("a follower that hangs has held up the start for %v", waited)
		}
		o.keepOnly(a, nil)
		if o.take(a, file, nil, byBothOfThem) || !o.take(a, version{device: 2}, nil, byName) {
			t.Error("after the start only a file that is free may be taken, such as one on another device")
		}
		o.keepOnly(b, nil)
		if !o.take(a, file, nil, fromItsEnd) {
			t.Error("a file that was closed is still held")
		}
	})
}

func TestWhichNamesAreLeftToAnotherLog(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"web", "web.1", "web.2.gz", "web-2", "web-2.1", "web-2.2.gz", "web-3", "web-3.1", "web-20270131", "webs"} {
		check(t, os.WriteFile(dir+"/"+name, nil, 0o600))
	}
	check(t, os.Symlink(".", dir+"/link"))
	web := logName{path: dir + "/web", given: new(givenPaths), folders: new(folders)}
	for _, path := range []string{"/web", "/link/web-2", "/web-[3-9]"} {
		web.given.add(dir + path)
	}
	got, err := web.suffixes()
	if want := []string{"-20270131", ".1", ".2.gz"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("web has the suffixes %q, want %q: %v", got, want, err)
	}
}

func TestWhichNamesARotationGives(t *testing.T) {
	for name, want := range map[string]bool{
		"web-1.log": true, "web-1.log.old": true, "web-1.2.log": true, "web-1-2027-01-31.log": true, "20270131": true,
		"web-1.log~": false, "web-1.log.bak": false, "web-1.log.tmp": false, "elsewhere": false,
	} {
		if isRotatedName(name, "web-1.log") != want {
			t.Errorf("%s is a rotated name: %v", name, !want)
		}
	}
}

func TestAFileWithAPositionIsHeldHoweverLongItsSearchTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := t.TempDir() + "/app-2027-01-03.log"
		check(t, os.WriteFile(path, nil, 0o600))
		rotated, _ := versionAt(path)
		stored := []storedFile{{position: position{fileFacts: fileFacts{fileID: rotated.fileID}}}}
		p, slow := &pattern{following: &following{owners: newOwners(2)}}, new(follower)
		p.owners.seek(slow, stored)
		p.owners.awaitOthers(t.Context())
		if p.needsMember(path) {
			t.Error("the file would be read again as a new log")
		}
		p.owners.endSearch(slow, stored)
		if !p.needsMember(path) {
			t.Error("the search has failed, and nobody would read the file")
		}
	})
}

// A start reserves a file some time before it opens it.
func TestAClaimDoesNotPassToTheNextFileWithItsInode(t *testing.T) {
	path := t.TempDir() + "/app.log"
	check(t, os.WriteFile(path, nil, 0o600))
	all := newFollowing(new(Config))
	slow, other := all.newFollower(path, minOpenFiles), new(follower)
	slow.reserve(nil)
	reserved, _ := versionAt(path)
	if _, isHeld := all.owners.heldByOther(other, reserved); !isHeld {
		t.Error("the reserved file is not held")
	}
	next := reserved
	next.born++
	if _, isHeld := all.owners.heldByOther(other, next); isHeld {
		t.Error("a new file that has got its inode would be read by nobody")
	}
}
