package sim

import (
	"reflect"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// A memory is the keys that a running emitter had for one host, at one moment.
//
// The epochs that it had prepared are left out. Their keys are for positions to
// come, at which the tree lets a thief sign what he likes anyway.
type memory struct {
	tree  seal.Tree
	epoch chain.Epoch // the open one
}

// readMemory returns nil if the host has no open epoch. It reads the emitter's own fields, as a
// thief would, so that the product needs no way to give its keys away and cannot leave any out.
func readMemory(host *emitter.Host) *memory {
	fields := reflect.ValueOf(host).Elem()
	for _, name := range []string{"mu", "signing"} {
		lock := fieldOf[sync.Mutex](fields, name)
		lock.Lock()
		defer lock.Unlock()
	}
	open := fields.FieldByName("epoch")
	if open.IsNil() {
		return nil
	}
	m := &memory{tree: **fieldOf[*seal.Tree](fields, "tree"), epoch: **fieldOf[*chain.Epoch](open.Elem(), "keys")}
	m.epoch.Signer.Key = slices.Clone(m.epoch.Signer.Key)
	openBatch := fieldOf[[]byte](reflect.ValueOf(&m.epoch.Sealer).Elem(), "body")
	*openBatch = slices.Clone(*openBatch)
	return m
}

// fieldOf returns the address of an unexported field. It panics if there is none of that name and type.
func fieldOf[T any](owner reflect.Value, name string) *T {
	field := owner.FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}
