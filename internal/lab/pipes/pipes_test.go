package pipes

import (
	"errors"
	"io"
	"syscall"
	"testing"
	"testing/synctest"
)

func TestWhatWasWrittenBeforeAHangUpArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var network Network
		l, caller := network.Listen("server:1"), network.NewMachine()
		go func() {
			conn, err := caller.Dial(t.Context(), nil, "server:1")
			if err != nil {
				t.Error(err)
				return
			}
			io.WriteString(conn, "last words")
			conn.Close()
		}()
		conn, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		synctest.Wait()
		if got, err := io.ReadAll(conn); string(got) != "last words" || err != nil {
			t.Errorf("the server read %q, with the error %v", got, err)
		}

		l.Close()
		if _, err := caller.Dial(t.Context(), nil, "server:1"); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a call to a closed listener gives %v", err)
		}
	})
}
