package wire

import (
	"context"
	"net"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/machine"
)

func TestAStallWhileConnectingIsNotTakenForADeadServer(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	attempts := 0
	dialer := &net.Dialer{Timeout: connectTimeout, ControlContext: func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
		if attempts++; attempts == 1 {
			<-ctx.Done()
		}
		return ctx.Err()
	}}
	conn, err := connect(t.Context(), machine.Real{}, dialer, listener.Addr().String())
	if err != nil || attempts != 2 {
		t.Fatalf("after %d attempts: %v", attempts, err)
	}
	conn.Close()
}
