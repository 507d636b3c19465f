package seal

import (
	"bytes"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"reflect"
	"slices"
	"testing"
)

func referenceMAC(key *[32]byte, head, body []byte) Tag {
	h := hmac.New(sha256.New, key[:])
	h.Write(head)
	h.Write(body)
	return Tag(h.Sum(nil))
}

func TestMACIsHMAC(t *testing.T) {
	var key [32]byte
	message := make([]byte, 200)
	for size := range len(message) {
		rand.Read(key[:])
		rand.Read(message)
		for _, cut := range []int{0, size / 3, size} {
			if head, body := message[:cut], message[cut:size]; MAC(&key, head, body) != referenceMAC(&key, head, body) {
				t.Fatalf("%d and %d bytes: the MACs differ", cut, size-cut)
			}
		}
	}
}

// A key that reached the heap would outlive its erasure.
func TestTaggingDoesNotAllocate(t *testing.T) {
	entry := make([]byte, 300)
	if n := testing.AllocsPerRun(100, func() {
		var key EntryKey
		key.TagEntry(1, 2, entry)
		key.TagClose(1, 2)
		key.Step()
	}); n != 0 {
		t.Fatalf("%v allocations", n)
	}
}

func TestATagIsGoodForOneUseOnly(t *testing.T) {
	key, batch := Ratchets([]byte("secret"), []byte("context"))
	elsewhere, _ := Ratchets([]byte("secret"), []byte("another"))
	next, misused := key, EntryKey(batch)
	next.Step()
	entry, seen := []byte("entry"), map[Tag]int{}
	for i, tag := range []Tag{
		key.TagEntry(1, 2, entry), key.TagEntry(2, 2, entry), key.TagEntry(1, 3, entry), key.TagEntry(1, 2, nil),
		next.TagEntry(1, 2, entry), elsewhere.TagEntry(1, 2, entry), misused.TagEntry(1, 2, entry),
		key.TagClose(1, 1), key.TagClose(1, 2), key.TagClose(2, 1), next.TagClose(1, 1),
	} {
		if j, ok := seen[tag]; ok {
			t.Errorf("uses %d and %d have one tag", j, i)
		}
		seen[tag] = i
	}
}

func TestTheNextBatchKeyDoesNotOpenABatch(t *testing.T) {
	_, key := Ratchets([]byte("secret"), nil)
	nonce := make([]byte, 12)
	sealed := key.Cipher().Seal(nil, nonce, []byte("entries"), nil)
	cipherKey := derive(useBatch, (*[32]byte)(&key))
	key.Step()
	if _, err := key.Cipher().Open(nil, nonce, sealed, nil); err == nil || key == cipherKey {
		t.Fatal("the ratchet leads back")
	}
}

func BenchmarkTagAndStep(b *testing.B) {
	var key EntryKey
	entry := make([]byte, 300)
	run := func(name string, f func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				f()
			}
		})
	}
	run("own", func() { key.TagEntry(1, 2, entry); key.Step() })
	run("own, erasing", func() { Erasing(func() { key.TagEntry(1, 2, entry); key.Step() }) })
	run("library", func() { referenceMAC((*[32]byte)(&key), entry[:17], entry); key.Step() })
}

func TestTheCheckerPassesOnlyWhatTagEntryGives(t *testing.T) {
	key, _ := Ratchets([]byte("secret"), nil)
	checker := GetChecker()
	valid := make([]bool, 700)
	for i := range valid {
		entry := make([]byte, i+1)
		rand.Read(entry)
		whole := key.TagEntry(uint64(i), 5, entry)
		seq, time, tag := uint64(i), int64(5), whole[:]
		switch valid[i] = true; i % 7 {
		case 1:
			entry[i*i%len(entry)]++
		case 2:
			tag[i%len(tag)]++
		case 3:
			tag = tag[:i%len(tag)]
		case 4:
			seq++
		case 5:
			time++
		}
		checker.AddEntry(&key, seq, time, entry, tag, &valid[i])
		if key.Step(); i%100 == 0 {
			checker.Close()
			checker = GetChecker()
		}
	}
	checker.Close()
	for i, got := range valid {
		if got != (i%7 == 0 || i%7 == 6) {
			t.Fatalf("entry %d: valid is %v", i, got)
		}
	}
}

func TestTheRatchetsAreThoseOfHKDF(t *testing.T) {
	secret, context := []byte(rand.Text()), bytes.Repeat([]byte(rand.Text()), 8)
	for size := range len(context) {
		entry, batch := Ratchets(secret, context[:size])
		want, err := hkdf.Key(sha256.New, secret, context[:size], "shardwitness/2 ratchets", 64)
		if err != nil || !bytes.Equal(append(entry[:], batch[:]...), want) {
			t.Fatalf("with a context of %d bytes they differ: %v", size, err)
		}
	}
}

// P4. A later version of the library could keep the key behind a further pointer, which wipe would not follow.
func TestWipingACipherReachesItsKey(t *testing.T) {
	var key [32]byte
	gcm, block := newGCM(&key)
	var hasPointer func(reflect.Type) bool
	hasPointer = func(of reflect.Type) bool {
		switch of.Kind() {
		case reflect.Struct:
			return slices.ContainsFunc(reflect.VisibleFields(of), func(f reflect.StructField) bool { return hasPointer(f.Type) })
		case reflect.Array:
			return hasPointer(of.Elem())
		}
		return of.Kind() > reflect.Complex128
	}
	wipe(gcm, block)
	for _, pointer := range []any{gcm, block} {
		if value := reflect.ValueOf(pointer).Elem(); !value.IsZero() || hasPointer(value.Type()) {
			t.Errorf("%T may still lead to its key", pointer)
		}
	}
}
