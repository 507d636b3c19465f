package wire_test

import (
	"errors"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestAnAnswerMustKeepToItsParts(t *testing.T) {
	first, second := &wire.BeginPart{Number: 0}, &wire.BeginPart{Number: 1}
	own, end, alone := &wire.HeldRun{}, &wire.EndPart{}, &wire.EndPart{AskAlone: true}
	for name, c := range map[string]struct {
		parts  int
		answer []wire.Message
		isGood bool
	}{
		"in any order":              {2, []wire.Message{second, own, end, first, end}, true},
		"one handed back":           {2, []wire.Message{first, alone, second, own, end}, true},
		"one left out":              {2, []wire.Message{first, end}, false},
		"one never ended":           {1, []wire.Message{first, own}, false},
		"one twice":                 {2, []wire.Message{first, end, first, end}, false},
		"one that was not asked":    {1, []wire.Message{second, end}, false},
		"one inside another":        {2, []wire.Message{first, second, end, end}, false},
		"a frame between parts":     {2, []wire.Message{first, end, own, second, end}, false},
		"an end twice":              {2, []wire.Message{first, end, end}, false},
		"handed back half way":      {2, []wire.Message{first, own, alone, second, end}, false},
		"the only part handed back": {1, []wire.Message{first, alone}, false},
	} {
		reader := wire.NewPartReader(c.parts)
		var err error
		for _, m := range c.answer {
			if err == nil {
				_, _, err = reader.Next(wire.Frame{Kind: m.Kind(), Body: m.Append(nil)})
			}
		}
		if err == nil {
			err = reader.Done()
		}
		if c.isGood && err != nil || !c.isGood && !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
