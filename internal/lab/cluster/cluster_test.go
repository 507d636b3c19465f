package cluster

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"
)

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func TestStopSparesAStrangerWithTheSameNumber(t *testing.T) {
	c := must(Create(t.TempDir(), nil))(t)
	stranger := exec.CommandContext(t.Context(), "sleep", "60")
	must(0, stranger.Start())(t)
	defer stranger.Wait()
	must(0, os.WriteFile(c.serverPath(3, "pid"), []byte(strconv.Itoa(stranger.Process.Pid)), 0o600))(t)
	must(0, c.Down())(t)
	if threadsIn(stranger.Process.Pid, "Z") {
		t.Error("Down killed a process that was not a server")
	}
	stranger.Process.Kill()
}

func TestCutHoldsTrafficAndLosesNone(t *testing.T) {
	c := must(Create(t.TempDir(), nil))(t)
	must(0, c.Proxy())(t)
	defer c.Down()
	listener := must(net.Listen("tcp", c.listenAddress(2)))(t)
	defer listener.Close()
	client := must(net.Dial("tcp", c.Address(2)))(t)
	defer client.Close()
	server := must(listener.Accept())(t)
	defer server.Close()

	must(0, c.Cut(2, true))(t)
	for _, end := range []net.Conn{client, server} {
		must(end.Write([]byte("x")))(t)
	}
	for _, end := range []net.Conn{client, server} {
		end.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
		if _, err := end.Read(make([]byte, 1)); !os.IsTimeout(err) {
			t.Fatalf("a read across the cut gave %v", err)
		}
	}
	must(0, c.Cut(2, false))(t)
	for _, end := range []net.Conn{client, server} {
		end.SetReadDeadline(time.Time{})
		must(io.ReadFull(end, make([]byte, 1)))(t)
	}
}

func TestSocketInode(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer listener.Close()
	conn := must(net.Dial("tcp", listener.Addr().String()))(t)
	defer conn.Close()
	file := must(conn.(*net.TCPConn).File())(t)
	defer file.Close()
	want := must(file.Stat())(t).Sys().(*syscall.Stat_t).Ino
	got := must(socketInode(netip.MustParseAddrPort(conn.LocalAddr().String()), netip.MustParseAddrPort(listener.Addr().String())))(t)
	if uint64(got) != want {
		t.Errorf("inode %d, want %d", got, want)
	}
}

func TestSearchFindsTextAcrossReads(t *testing.T) {
	dir, text := t.TempDir(), []byte("planted text")
	must(0, os.WriteFile(filepath.Join(dir, "clean"), make([]byte, 3<<20), 0o600))(t)
	must(0, os.WriteFile(filepath.Join(dir, "leak"), bytes.Join([][]byte{make([]byte, 1<<20+5), make([]byte, 99)}, text), 0o600))(t)
	if found := must(Search(dir, text))(t); len(found) != 1 || filepath.Base(found[0]) != "leak" {
		t.Errorf("found %q", found)
	}
}

func TestANarrowLinkTakesItsTimeAndLosesNothing(t *testing.T) {
	const bytesPerSecond = 1 << 20
	const sent = narrowBurst + bytesPerSecond/2
	c := must(Create(t.TempDir(), nil))(t)
	must(0, c.ProxyServer(2))(t)
	defer c.Down()
	must(0, c.Narrow(2, bytesPerSecond))(t)
	listener := must(net.Listen("tcp", c.listenAddress(2)))(t)
	defer listener.Close()
	client := must(net.Dial("tcp", c.Address(2)))(t)
	defer client.Close()
	server := must(listener.Accept())(t)
	defer server.Close()

	began := time.Now()
	go client.Write(make([]byte, sent))
	must(io.ReadFull(server, make([]byte, sent)))(t)
	if took := time.Since(began); took < 450*time.Millisecond {
		t.Errorf("half a second's worth has passed in %v", took)
	}
}
