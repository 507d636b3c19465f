package images

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// ServeCommand is the hidden command that calls Serve, with an image's folders as its arguments.
const ServeCommand = "serve-image"

const (
	// endsWithin is how long a process that was killed is waited for.
	endsWithin = 5 * time.Second
	// mostSaid is how much of a process's last words is shown.
	mostSaid = 400
)

// A process is the reader's end of the one that serves an image.
type process struct {
	image Image
	fault error // why its word does not count

	// The answers so far.
	kept   keptOrders
	opened openedImage

	command *exec.Cmd
	orders  *gob.Encoder
	answers *gob.Decoder
	calls   *os.File // over which it is handed its end of each connection
	said    firstLine
	ended   chan struct{}
}

func start(image Image) (*process, error) {
	calls, farEnd, err := socketPair(syscall.SOCK_SEQPACKET)
	if err != nil {
		return nil, err
	}
	defer farEnd.Close()
	p := &process{image: image, calls: calls, ended: make(chan struct{})}
	// This name leads to the same program even if that has been upgraded meanwhile.
	p.command = exec.Command("/proc/self/exe", append([]string{ServeCommand, "--"}, image.folders()...)...)
	p.command.Args[0] = os.Args[0]
	p.command.ExtraFiles = []*os.File{farEnd}
	p.command.Stderr = &p.said
	// A Ctrl-C is for the reader, which would otherwise see its servers fail first.
	p.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	orders, ordersErr := p.command.StdinPipe()
	answers, answersErr := p.command.StdoutPipe()
	if err := errors.Join(ordersErr, answersErr, p.command.Start()); err != nil {
		calls.Close()
		return nil, fmt.Errorf("starting a process for the image %s: %w", image, err)
	}
	p.orders, p.answers = gob.NewEncoder(orders), gob.NewDecoder(answers)
	go func() {
		defer close(p.ended)
		defer calls.Close()
		_ = p.command.Wait() // see whyEnded
	}()
	return p, nil
}

func (p *process) server() int { return int(p.opened.Signature.Server) }

// ask fails only if the process ends, which it does rather than give a bad answer.
func (p *process) ask(order, answer any) error {
	p.tell(order)
	if p.answers.Decode(answer) == nil {
		return nil
	}
	<-p.ended
	return p.whyEnded()
}

// tell leaves it to the next answer to show that the process has ended.
func (p *process) tell(order any) { _ = p.orders.Encode(order) }

func (p *process) kill() { _ = p.command.Process.Kill() } // it may have ended

func (p *process) hasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

// whyEnded quotes what the process has said, since that may have an intruder's text.
func (p *process) whyEnded() error {
	if len(p.said.text) == 0 {
		return fmt.Errorf("its process has ended: %s", p.command.ProcessState)
	}
	return fmt.Errorf("%q", bytes.TrimPrefix(p.said.text, []byte("shardwitness: ")))
}

// dial does not wait for a process that has stopped taking calls.
func (p *process) dial() (net.Conn, error) {
	near, far, err := socketPair(syscall.SOCK_STREAM)
	if err != nil {
		return nil, err
	}
	defer near.Close()
	defer far.Close()
	calls, err := p.calls.SyscallConn()
	if err != nil {
		return nil, syscall.ECONNREFUSED
	}
	var sendErr error
	err = calls.Control(func(fd uintptr) {
		sendErr = syscall.Sendmsg(int(fd), []byte{0}, syscall.UnixRights(int(far.Fd())), nil, syscall.MSG_DONTWAIT|syscall.MSG_NOSIGNAL)
	})
	if err != nil || sendErr != nil {
		return nil, syscall.ECONNREFUSED
	}
	return net.FileConn(near)
}

// socketPair has no name that another process could call.
func socketPair(kind int) (near, far *os.File, err error) {
	ends, err := syscall.Socketpair(syscall.AF_UNIX, kind|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	return os.NewFile(uintptr(ends[0]), "image"), os.NewFile(uintptr(ends[1]), "image"), nil
}

// A firstLine keeps the beginning of what is written to it.
type firstLine struct {
	text    []byte
	isWhole bool
}

func (l *firstLine) Write(b []byte) (int, error) {
	if !l.isWhole {
		line, _, hasEnded := bytes.Cut(b, []byte("\n"))
		l.text = append(l.text, line[:min(len(line), mostSaid-len(l.text))]...)
		l.isWhole = hasEnded
	}
	return len(b), nil
}
