package search

import (
	"fmt"
	"testing"

	"github.com/shardwitness/shardwitness/internal/investigate/search/index"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A reader refuses a file with too many cells, or too large a head.
func TestAnHourIsDividedIntoFilesThatAReaderTakes(t *testing.T) {
	w := &hourWriter{done: map[string]bool{}, verdicts: map[string]rebuild.Verdict{}}
	huge := encodeSummary(&hourSummary{Inputs: make([]rebuild.Input, index.MaxSummary)})
	var files []int
	for n := range 2*index.MaxCells + 3 {
		host := fmt.Sprint("web-", n)
		if full := w.add(&rebuild.Report{Host: host}, &index.Cell{Host: host, Summary: huge}); full != nil {
			files = append(files, len(full))
		}
	}
	files = append(files, len(w.takeCells()))
	if got := fmt.Sprint(files, " ", string(huge)); got != `[256 256 3] {"must_be_read":true}` {
		t.Errorf("the files and a huge summary are %.100s", got)
	}
}
