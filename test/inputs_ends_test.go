package test

import (
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

func TestTheEndOfAnInputLosesNothingUnseen(t *testing.T) {
	t.Parallel()
	runOnHosts(t, map[string]func(*emitRig){
		"named-pipe":      aNamedPipeTakesNoWriterAfterItsEnd,
		"held-pipe":       aNamedPipeThatAnotherHoldsOpenIsLeftUnread,
		"killed-writer":   aLastLineWithoutANewlineIsNoted,
		"killed-pipeline": halfALineIsRefusedAtAStop,
		"slow-client":     syslogIsReadOrNotedWhileAClientHoldsUpTheStop,
		"two-signals":     oneStopComesAsSeveralSignals,
	})
}

// readNamedPipeToItsEnd starts an emitter that runs on after that, for a listener.
func (r *emitRig) readNamedPipeToItsEnd() {
	must(r, syscall.Mkfifo(r.path("pipe"), 0o600))
	var err error
	r.source, err = os.OpenFile(r.path("pipe"), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	must(r, err)
	r.Cleanup(func() { r.source.Close() })
	must(r, r.writeToNamedPipe("first\nsealed only at the end"))
	r.start("--stdin", "--http", ":0", "--expect", "stdin=nothing")
	r.untilSaved(2)
}

func (r *emitRig) writeToNamedPipe(text string) error {
	writer, err := os.OpenFile(r.path("pipe"), os.O_WRONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer writer.Close()
	_, err = writer.WriteString(text)
	return err
}

func aNamedPipeTakesNoWriterAfterItsEnd(r *emitRig) {
	r.readNamedPipeToItsEnd()
	must(r, r.source.Close())
	// A child that another test is starting can hold the descriptor for a moment.
	r.until("the pipe to have no reader", func() bool { return r.writeToNamedPipe("") != nil })
	r.stop()
}

func aNamedPipeThatAnotherHoldsOpenIsLeftUnread(r *emitRig) {
	r.readNamedPipeToItsEnd()
	must(r, r.writeToNamedPipe("late\n"))
	r.stopWith(74)
	r.expectTroubles(r.expect("first", "sealed only at the end"), "dropped at 2", "lost at 3")
}

func aLastLineWithoutANewlineIsNoted(r *emitRig) {
	r.start()
	r.feed("paid 1000\npaid 10")
	r.exited(0)

	r.appendTo("file", "a file has no writer to lose")
	var err error
	r.source, err = os.Open(r.path("file"))
	must(r, err)
	defer r.source.Close()
	r.start()
	r.exited(0)
	report := r.expect("paid 1000", "paid 10", "a file has no writer to lose")
	r.expectTroubles(report, "dropped at 2")
	for _, f := range r.sourceFindings(report) {
		if f.Count > 0 || !strings.Contains(f.Detail, "may be incomplete") {
			r.Errorf("the finding claims a loss that nobody can know of: %+v", f)
		}
	}
}

// untilStopping waits until the HTTP listener is closed.
func (r *emitRig) untilStopping() {
	r.until("the stop to begin", func() bool {
		probe, err := net.Dial("tcp", r.address("http http"))
		if err == nil {
			probe.Close()
		}
		return err != nil
	})
}

func halfALineIsRefusedAtAStop(r *emitRig) {
	r.start("--stdin", "--http", ":0")
	io.WriteString(r.stdin, "paid 1000\npaid 10")
	r.untilSaved(1)
	must(r, r.cmd.Process.Signal(syscall.SIGTERM))
	r.untilStopping()
	must(r, r.stdin.Close())
	r.exited(74)
	if refused := r.sealedRefusals(r.expect("paid 1000")); refused != 1 {
		r.Errorf("%d are refused", refused)
	}
}

// stopSlowly signals an emitter whose HTTP listener is waiting for the body of a request.
func (r *emitRig) stopSlowly() (client net.Conn) {
	client = r.send("tcp", r.address("http http"), "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 4\r\nExpect: 100-continue\r\n\r\n")
	_, err := client.Read(make([]byte, 100))
	must(r, err)
	must(r, r.cmd.Process.Signal(syscall.SIGTERM))
	r.untilStopping()
	return client
}

func syslogIsReadOrNotedWhileAClientHoldsUpTheStop(r *emitRig) {
	r.start("--http", ":0", "--syslog", "udp://:0", "--syslog", "tcp://:0")
	datagrams := r.address("syslog udp")
	client := r.stopSlowly()
	time.Sleep(3 * time.Second)
	r.send("udp", datagrams, "during the stop")
	io.WriteString(client, "body")
	r.exited(0)
	entries, report := r.rebuilt(0)
	slices.Sort(entries)
	r.same(entries, []string{"body", "during the stop"})
	findings := r.sourceFindings(report)
	if len(findings) != 1 || findings[0].Trouble != rebuild.SourceUnreadable || !strings.HasPrefix(findings[0].Source, "syslog tcp") {
		r.Errorf("only the port that was shut should have a finding: %+v", findings)
	}
}

func oneStopComesAsSeveralSignals(r *emitRig) {
	r.start("--http", ":0")
	client := r.stopSlowly()
	must(r, r.cmd.Process.Signal(syscall.SIGTERM))
	time.Sleep(3 * time.Second)
	must(r, r.cmd.Process.Signal(syscall.SIGHUP))
	io.WriteString(client, "body")
	r.exited(0)
	r.expect("body")
}
