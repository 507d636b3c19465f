//go:build integration

package operator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

const (
	emit   = "shardwitness emit --cluster /etc/shardwitness/cluster.json --identity /var/lib/shardwitness-emitter/identity "
	status = "shardwitness status --cluster /etc/shardwitness/cluster.json --identity ~/identity "
	usage  = "shardwitness usage --cluster /etc/shardwitness/cluster.json --identity /etc/shardwitness/server "
)

// mountSmallDisk gives a server a data disk of its own, in a namespace that ends with the test.
func (m *machine) mountSmallDisk() (disk string) {
	t := m.site.t
	disk = filepath.Join(m.root, "var/lib/shardwitness")
	must(t, os.MkdirAll(filepath.Dir(disk), 0o700))
	const script = `mount -t tmpfs -o size=64m disk "$0" && ln -s "/proc/$$/root$0" "$1" && exec sleep 1000`
	mount := labtest.Command(t.Context(), "unshare", "-rm", "sh", "-c", script, t.TempDir(), disk)
	must(t, mount.Start())
	t.Cleanup(func() { mount.Wait() })
	must(t, eventually(func() error {
		_, err := os.Stat(disk)
		return err
	}))
	return disk
}

// fillUp takes every byte that is left on a disk, as the rest of a fleet would.
func fillUp(t *testing.T, disk string) {
	must(t, eventually(func() error {
		logs, _ := filepath.Glob(filepath.Join(disk, "store/log/*.log"))
		for _, log := range logs {
			if info, err := os.Stat(log); err != nil || info.Size() > 0 {
				return fmt.Errorf("%s has not been rewritten", log)
			}
		}
		return nil
	}))
	takeWhatIsFree(t, disk)
}

func takeWhatIsFree(t *testing.T, disk string) {
	ballast, err := os.OpenFile(filepath.Join(disk, "ballast"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(t, err)
	defer ballast.Close()
	_, err = ballast.Write(make([]byte, 64<<20))
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("filling %s: %v", disk, err)
	}
}

func TestTheRunbookForFullDisks(t *testing.T) {
	t.Parallel()
	s, guide, runbooks := newSite(t), openGuide(t, "deploy.md"), openGuide(t, "runbooks.md")
	var disks []string
	for _, server := range s.on("each server") {
		disks = append(disks, server.mountSmallDisk())
	}
	s.follow(guide, delegateStep)
	s.enrollByTheAuthority(guide)
	honest, stolen := s.on("each host")[0], s.on("each host")[1]
	server, operator, investigator := s.on("server 3")[0], s.on("the operator's machine")[0], s.on("the investigator's machine")[0]

	stolen.run("head -c 45000000 /dev/urandom | base64 -w 4000 | " + emit + "--timeout 3m")
	for _, disk := range disks {
		fillUp(t, disk)
	}
	must(t, eventually(func() error {
		out := operator.run(status + "|| true")
		for n, disk := range disks {
			isFull := regexp.MustCompile(fmt.Sprintf(`(?m)^%d .*disk full`, n)).MatchString(out)
			if !isFull {
				takeWhatIsFree(t, disk) // a server may still have been about to delete a file
			}
		}
		if strings.Count(out, "disk full") != 10 {
			return fmt.Errorf("not all disks are full:\n%s", out)
		}
		return nil
	}))
	operator.run(status + "&& exit 1; test $? = 3")
	honest.run("echo while they were full | " + emit + "--timeout 1s && exit 1; test $? = 75")

	// The operator reads the host and the epoch off the tables.
	if out := server.run(usage); !regexp.MustCompile(`^HOST.*\nweb-2 +1 +1\d\.\d MiB *\nweb-1 +1 `).MatchString(out) {
		t.Fatalf("the largest lives are:\n%s", out)
	}
	epochs := server.run(usage + "web-2 --life 1")
	flood := regexp.MustCompile(`(?m)^(\d+) .* MiB .* MiB$`).FindStringSubmatch(epochs)
	if flood == nil {
		t.Fatalf("no flood shows in:\n%s", epochs)
	}
	runbooks.text = strings.ReplaceAll(runbooks.text, "--from-epoch 4711", "--from-epoch "+flood[1])
	runbooks.done = strings.Index(runbooks.text, "## The disks are full")
	s.follow(runbooks, "The authority was restored from a backup")

	honest.run("echo afterwards | " + emit + "--timeout 3m")
	if got := investigator.run(rebuild + "web-1"); got != "hello from web-1\nwhile they were full\nafterwards\n" {
		t.Errorf("web-1 has %q", got)
	}

	// What is left of web-2 ends in a clean stop, and must not pass for the whole.
	for _, command := range []string{
		rebuild + "web-2 --evidence web-2.evidence",
		"shardwitness verify --cluster /etc/shardwitness/cluster.json --format raw web-2.evidence",
	} {
		got := investigator.run(command + " 2>&1 && exit 1; test $? = 4")
		order := "purged: life 1, from 2: the authority ordered epoch " + flood[1]
		if !strings.Contains(got, "hello from web-2\n") || !strings.Contains(got, order) || !strings.Contains(got, "damaged, 1 entries proven") {
			t.Errorf("%s:\n%.2000s", command, got)
		}
	}

	// A host of which nothing is left does not drop out of the lists.
	s.on("the authority")[0].run("shardwitness purge --authority /var/lib/shardwitness-authority web-2 --life 1 --from-epoch 1 --yes\n" +
		"cp /var/lib/shardwitness-authority/cluster.json /media/exchange/")
	operator.run("shardwitness publish --cluster /media/exchange/cluster.json --identity ~/identity --timeout 3m")
	const flags = " --cluster /etc/shardwitness/cluster.json --identity ~/identity"
	if got := investigator.run("shardwitness hosts" + flags); !regexp.MustCompile(`(?m)^web-2 +1 +0 +- +purged`).MatchString(got) {
		t.Errorf("the hosts are:\n%s", got)
	}
	if got := investigator.run("shardwitness audit" + flags + " 2>&1 && exit 1; test $? = 4"); !regexp.MustCompile(`(?m)^web-2 .*purged`).MatchString(got) {
		t.Errorf("the audit says:\n%s", got)
	}
}
