package operator

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestInvestigatorsGuide(t *testing.T) {
	t.Parallel()
	s := deploy(t, 2)
	load, investigator := startLoad(s.on("each host")[0]), s.on("the investigator's machine")[0]
	load.goesOn(t)
	load.pause(t)
	s.follow(openGuide(t, "investigating.md"), "")

	file := func(name string) string { return readFile(t, investigator.root, "case-42", name) }
	entries, page := file("verified.jsonl"), file("web-1.html")
	if got, want := strings.Count(entries, "\n"), strings.Count(load.saved.String(), "\n"); got != want {
		t.Errorf("%d entries were verified, and %d saved", got, want)
	}
	hash := func(s string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(s))) }
	// The deployment guide runs the emitter once by hand, before it starts the service.
	for _, want := range []string{"What was sealed is intact", "(stopped once)", "halden", hash(entries), hash(file("web-1.evidence"))} {
		if !strings.Contains(page, want) {
			t.Errorf("the report lacks %q", want)
		}
	}
	if strings.Contains(page, "hello from") {
		t.Error("the report shows an entry")
	}
}

// The guide's own commands have to fail for a host with unsaved entries, before they come to revoke it.
func TestTheInvestigatorsGuideStopsAtAHostThatIsNotSaved(t *testing.T) {
	t.Parallel()
	beforeRevoking, _, _ := strings.Cut(openGuide(t, "investigating.md").text, "shardwitness revoke")
	passes := func(exitStatus int, receiptsAfterStop time.Duration) bool {
		state := t.TempDir()
		receipts := filepath.Join(state, "identity", "receipts.pem")
		must(t, os.Mkdir(filepath.Dir(receipts), 0o700))
		must(t, os.WriteFile(filepath.Join(state, "stopping"), nil, 0o600))
		must(t, os.WriteFile(receipts, nil, 0o600))
		must(t, os.Chtimes(receipts, time.Time{}, time.Now().Add(receiptsAfterStop)))
		for _, block := range shellBlock.FindAllStringSubmatch(beforeRevoking, -1) {
			if !askForExitStatus.MatchString(block[2]) {
				continue
			}
			script := askForExitStatus.ReplaceAllString(block[2], fmt.Sprint("echo ", exitStatus))
			script = strings.ReplaceAll(script, "/var/lib/shardwitness-emitter", state)
			if exec.CommandContext(t.Context(), "bash", "-c", script).Run() != nil {
				return false
			}
		}
		return true
	}
	const notSaved = 75
	if !passes(0, time.Hour) {
		t.Error("the guide does not go on after a clean stop")
	}
	if passes(notSaved, time.Hour) {
		t.Error("the guide goes on after a stop with unsaved entries")
	}
	if passes(0, -time.Hour) {
		t.Error("the guide goes on although the emitter did not run, for which systemd also shows 0")
	}
}

// docs/deploy.md has the authority's folder backed up after every use.
func TestTheGuidesBackUpTheAuthorityAfterEveryUse(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"deploy.md", "investigating.md", "runbooks.md", "relays.md"} {
		for _, block := range shellBlock.FindAllStringSubmatch(openGuide(t, name).text, -1) {
			usesIt := strings.Contains(block[2], "--authority ")
			if usesIt && !strings.Contains(block[2], "cp -a /var/lib/shardwitness-authority /media/backup/") {
				t.Errorf("%s makes no backup after:\n%s", name, block[2])
			}
		}
	}
}
