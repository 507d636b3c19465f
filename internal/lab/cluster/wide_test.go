package cluster

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

// timeToCross returns how long so many bytes take by a way.
func timeToCross(t *testing.T, w *way, bytes int) time.Duration {
	began := time.Now()
	reader, writer := io.Pipe()
	go func() {
		sender := w.to(writer)
		defer sender.Close()
		sender.Write(make([]byte, bytes))
	}()
	if got, _ := io.ReadAll(reader); len(got) != bytes {
		t.Errorf("%d of %d bytes have arrived", len(got), bytes)
	}
	return time.Since(began)
}

func TestBytesTakeTheDistanceBetweenSitesAndTheLinkIntoAServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const oneWay, onTheLink, bytes = 15 * time.Millisecond, 100 * time.Millisecond, 100
		wide := &wideArea{oneWay: oneWay}
		for n := range wide.into {
			wide.into[n].rate = 1000
		}
		for _, c := range []struct {
			caller, server int
			there, back    time.Duration
		}{
			{notAServer, 3, onTheLink, 0},
			{notAServer, 4, onTheLink + oneWay, oneWay},
			{6, 4, onTheLink, onTheLink},
			{7, 0, onTheLink + oneWay, onTheLink + oneWay},
			{6, 7, onTheLink + oneWay, onTheLink + oneWay},
		} {
			there, back := wide.ways(c.caller, c.server)
			tookThere, tookBack := timeToCross(t, there, bytes), timeToCross(t, back, bytes)
			if tookThere != c.there || tookBack != c.back {
				t.Errorf("%+v: it took %v and %v", c, tookThere, tookBack)
			}
		}

		offers, _ := wide.ways(notAServer, 0)
		_, echoes := wide.ways(0, 1)
		go timeToCross(t, offers, bytes)
		synctest.Wait()
		if took := timeToCross(t, echoes, bytes); took != 2*onTheLink {
			t.Errorf("echoes behind as many bytes of offers took %v", took)
		}
	})
}
