package test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

func TestClientsThatLeaveOrStay(t *testing.T) {
	t.Parallel()
	runOnHosts(t, map[string]func(*emitRig){
		"no-close":   aRELPSessionThatIsNotClosedIsNoted,
		"dies":       whatADeadRELPClientHasSentIsTaken,
		"hangs-up":   aRELPClientHangsUpAtARefusal,
		"stays":      aRELPClientStaysAfterARefusal,
		"half":       halfARELPMessageIsCounted,
		"closes":     aBodyIsTakenWholeAlthoughItsClientCloses,
		"cut":        eachMessageThatIsCutShortHasItsFinding,
		"keep-alive": keptConnectionsMakeRoomForANewOne,
	})
}

// relpSession opens a session and sends the messages.
func relpSession(messages ...string) string {
	frames := []byte("1 open 0\n")
	for i, message := range messages {
		frames = fmt.Appendf(frames, "%d syslog %d %s\n", i+2, len(message), message)
	}
	return string(frames)
}

const relpClose = "999999 close 0\n"

func (r *emitRig) expectOnlyDropped(report string) {
	r.Helper()
	findings := r.sourceFindings(report)
	if len(findings) == 0 {
		r.Error("there is no source finding")
	}
	for _, f := range findings {
		if f.Trouble != rebuild.SourceDropped {
			r.Errorf("got %+v", f)
		}
	}
}

func aRELPSessionThatIsNotClosedIsNoted(r *emitRig) {
	r.start("--relp", ":0", "--expect", "relp=nothing")
	c := r.send("tcp", r.address("relp tcp"), relpSession("answered"))
	r.untilSaved(1)
	must(r, c.(*net.TCPConn).CloseWrite())
	io.Copy(io.Discard, c)
	r.stop()
	r.expectOnlyDropped(r.expect("answered"))
}

// The very first answer cannot be written, and most messages are still in the socket then.
func whatADeadRELPClientHasSentIsTaken(r *emitRig) {
	r.start("--relp", "unix://"+r.path("s"), "--expect", "relp=nothing")
	want := numberedEntries(0, 2000)
	r.whileFrozen(func() { r.send("unix", r.path("s"), relpSession(want...)).Close() })
	r.untilSaved(len(want))
	r.stop()
	r.expectOnlyDropped(r.expect(want...))
}

// This is what rsyslog does.
func aRELPClientHangsUpAtARefusal(r *emitRig) {
	r.start("--relp", ":0")
	c := r.send("tcp", r.address("relp tcp"), relpSession("before", largestEntry+"y", "after"))
	for answers := bufio.NewScanner(c); answers.Scan() && !strings.Contains(answers.Text(), " 500 "); {
	}
	must(r, c.(*net.TCPConn).SetLinger(0)) // so it is reset
	c.Close()
	io.Copy(io.Discard, r.send("tcp", r.address("relp tcp"), relpSession("after")+relpClose))
	r.stop()
	r.expect("before", "after")
}

func aRELPClientStaysAfterARefusal(r *emitRig) {
	r.start("--relp", ":0", "--expect", "relp=nothing")
	io.Copy(io.Discard, r.send("tcp", r.address("relp tcp"), relpSession("before", largestEntry+"y", "after")+relpClose))
	r.sendAll("relp tcp", relpSession(largestEntry+"y", "half closed")+relpClose)
	r.stop()
	r.expectTroubles(r.expect("before", "after", "half closed"))
}

func keptConnectionsMakeRoomForANewOne(r *emitRig) {
	r.start("--http", ":0")
	address := r.address("http http")
	answerOf := func(c net.Conn) *http.Response {
		c.SetReadDeadline(time.Now().Add(time.Minute))
		response, err := http.ReadResponse(bufio.NewReader(c), nil)
		must(r, err)
		return response
	}
	var kept net.Conn
	for range 256 {
		kept = r.send("tcp", address, postText("", ""))
		answerOf(kept)
	}
	newcomer := r.begin("", "newcomer")
	r.logged("(a client is waiting)")
	io.WriteString(kept, postText("", "kept"))
	if response := answerOf(kept); response.StatusCode != 200 || !response.Close {
		r.Fatalf("while a client waits, another gets %+v", response)
	}
	r.expectStatus(newcomer, 200)
	r.stop()
	r.expect("kept", "newcomer")
}

// sendAll closes the sending side, as nc -N does, and returns once the emitter has closed the other.
func (r *emitRig) sendAll(input, text string) {
	c := r.send("tcp", r.address(input), text)
	must(r, c.(*net.TCPConn).CloseWrite())
	io.Copy(io.Discard, c)
}

func halfARELPMessageIsCounted(r *emitRig) {
	r.start("--relp", ":0")
	r.sendAll("relp tcp", relpSession("whole")+"3 syslog 9 half")
	r.stop()
	if refused := r.sealedRefusals(r.expect("whole")); refused != 1 {
		r.Errorf("%d are refused", refused)
	}
}

func aBodyIsTakenWholeAlthoughItsClientCloses(r *emitRig) {
	r.start("--http", ":0")
	want := numberedEntries(0, 60_000)
	r.sendAll("http http", postText("", asLines(want)))
	r.stop()
	r.expect(want...)
}

// The servers are down, and the buffer has room for only a part of the request.
func TestTheRestOfARequestWhoseClientHasLeftIsNoted(t *testing.T) {
	t.Parallel()
	r := newEmitRig(t, labtest.Create(t, "web"), "web")
	r.start("--http", ":0", "--buffer", "1MiB")
	r.sendAll("http http", postText("", asLines(numberedEntries(0, 40_000))))
	must(t, r.c.Up(t.Context()))
	r.untilTrouble(rebuild.SourceDropped)
}

func (r *emitRig) rangeShowsDropped(from, to int) bool {
	out := labtest.Rebuild(r, r.c, r.host, "--from", fmt.Sprint(from), "--to", fmt.Sprint(to))
	return strings.Contains(string(out.Stderr), "dropped")
}

func eachMessageThatIsCutShortHasItsFinding(r *emitRig) {
	r.start("--syslog", "tcp://:0")
	sent := 0
	sendCutShort := func(inARow int) (last int) {
		for range inARow {
			r.sendAll("syslog tcp", "30 <13>cut")
		}
		sent += inARow
		last = sent
		for range 3 {
			r.sendAll("syslog tcp", "<13>whole\n")
			sent++
			r.untilSaved(sent)
		}
		return last
	}
	sendCutShort(1)
	second := sendCutShort(1)
	sendCutShort(20)
	afterMany := sendCutShort(1) // no batch is cut for its note
	r.stop()
	if !r.rangeShowsDropped(second, second) {
		r.Error("the second has no finding")
	}
	if !r.rangeShowsDropped(afterMany, afterMany+2) {
		r.Error("one that follows many has no finding")
	}
}

func TestARangeThatEndsAmongManyCutMessagesHasAFinding(t *testing.T) {
	const messages = 200
	r := oneHostRig(t)
	r.start("--syslog", "tcp://:0", "--linger", "1h")
	for range messages {
		r.sendAll("syslog tcp", "30 <13>cut")
	}
	r.stop()
	_, report := r.rebuilt(0)
	findings := r.sourceFindings(report)
	for seq := uint64(1); seq <= messages; seq++ {
		if !slices.ContainsFunc(findings, func(f rebuild.Finding) bool { return f.First == seq }) {
			t.Fatalf("entry %d is cut short, and has no finding", seq)
		}
	}
	if !r.rangeShowsDropped(messages, messages) {
		t.Error("the last entry is cut short, and its range has no finding")
	}
}

func (r *emitRig) hasDropped(report string) bool {
	return slices.ContainsFunc(r.sourceFindings(report), func(f rebuild.Finding) bool { return f.Trouble == rebuild.SourceDropped })
}
