package descriptors

import (
	"testing"
	"time"
)

func TestHungCallsDoNotKeepTheirLoans(t *testing.T) {
	for range Loans() {
		defer Borrow()()
	}
	served := make(chan struct{})
	go func() {
		Borrow()()
		close(served)
	}()
	select {
	case <-served:
	case <-time.After(time.Minute):
		t.Error("a healthy log still waits for a loan")
	}
}
