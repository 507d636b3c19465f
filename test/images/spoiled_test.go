package images

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

func flagsFor(images []string) (flags []string) {
	for _, image := range images {
		flags = append(flags, "--image", image)
	}
	return flags
}

func keysOf(image string) string { return strings.Split(image, ",")[0] }

func lastLine(out labtest.Output) string {
	said := strings.Split(strings.TrimSpace(string(out.Stderr)), "\n")
	return said[len(said)-1]
}

func TestAnImageThatCrashesItsServerIsOnlyLeftOut(t *testing.T) {
	t.Parallel()
	r := rig{t, labtest.Up(t, "web-1")}
	r.emit("web-1", 1, 100)
	images := r.seize()
	catalogue := filepath.Join(dataOf(images[0]), "store/catalogue")
	must(t, os.MkdirAll(catalogue, 0o700))
	must(t, os.WriteFile(filepath.Join(catalogue, "18446744073709551614.sst"), nil, 0o600))

	// This is more than any process gets, and less than it could map.
	greedy := filepath.Join(dataOf(images[1]), "store/cuts")
	must(t, os.WriteFile(greedy, nil, 0o600))
	must(t, os.Truncate(greedy, max(5<<30, machineMemory(t)/8)))

	for _, command := range [][]string{{"rebuild", "web-1"}, {"search", "-e", "line 7 "}, {"hosts"}} {
		out := r.run(command[0], append(command[1:], flagsFor(images)...)...)
		r.expect(out, 0, "web-1")
		r.expect(out, 0, "out of memory")
		if last := lastLine(out); !strings.HasSuffix(last, "without the word of "+images[0]+" and "+images[1]) {
			t.Errorf("%s ends with: %s", command[0], last)
		}
	}
}

func machineMemory(t *testing.T) int64 {
	var machine syscall.Sysinfo_t
	must(t, syscall.Sysinfo(&machine))
	return int64(machine.Totalram) * int64(machine.Unit)
}

// holdUp has each opening of a file wait, as on a failing disk, for as long as the kernel lets a lease be broken.
func (r rig) holdUp(path string) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	must(r, err)
	r.Cleanup(func() { file.Close() })
	if _, _, failure := syscall.Syscall(syscall.SYS_FCNTL, file.Fd(), syscall.F_SETLEASE, syscall.F_WRLCK); failure != 0 {
		r.Fatal(failure)
	}
}

func TestImagesThatDoNotOpenHoldUpNoAnswer(t *testing.T) {
	t.Parallel()
	r := rig{t, labtest.Up(t, "web-1")}
	r.emit("web-1", 1, 100)
	images := r.seize()
	r.holdUp(filepath.Join(keysOf(images[0]), "keys.json"))
	r.holdUp(filepath.Join(dataOf(images[1]), "owner"))

	out := r.run("rebuild", append(flagsFor(images), "web-1", "--format", "raw", "--patience", "3s")...)
	r.expect(out, 0, string(lines(1, 100)))
	for _, late := range images[:2] {
		r.expect(out, 0, late+" is left out: it has not opened")
	}
	if left := processesOf(images); len(left) > 0 {
		t.Errorf("the processes %v are left", left)
	}
}

// processesOf returns those that serve some images.
func processesOf(images []string) (ids []int) {
	commands, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range commands {
		command, _ := os.ReadFile(path)
		servesIt := func(image string) bool { return bytes.Contains(command, []byte("--\x00"+keysOf(image)+"\x00")) }
		if slices.ContainsFunc(images, servesIt) {
			id, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			ids = append(ids, id)
		}
	}
	return ids
}

func TestAKilledReaderLeavesNoProcess(t *testing.T) {
	t.Parallel()
	r := rig{t, labtest.Up(t, "web-1")}
	images := r.seize()
	r.holdUp(filepath.Join(dataOf(images[1]), "owner"))
	reader := labtest.Command(t.Context(), r.c.Programs.Shardwitness(), append([]string{"hosts", "--cluster", r.c.File()}, flagsFor(images)...)...)
	must(t, reader.Start())
	awaitProcesses := func(count int) {
		for deadline := time.Now().Add(30 * time.Second); len(processesOf(images)) != count; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the images have the processes %v, and should have %d", processesOf(images), count)
			}
		}
	}
	awaitProcesses(len(images))
	must(t, reader.Process.Kill())
	reader.Wait()
	awaitProcesses(0)
}

func TestNoImageSpeaksForAnotherServer(t *testing.T) {
	t.Parallel()
	r := rig{t, labtest.Up(t, "web-1")}
	r.emit("web-1", 1, 100)
	images := r.seize()

	// The intruder has the keys of the first three servers, and can guess where the other images will lie.
	linked := r.copyOf(keysOf(images[0]) + "," + dataOf(images[5]))
	keys := filepath.Join(keysOf(linked), "keys.json")
	must(t, os.Remove(keys))
	must(t, os.Symlink(filepath.Join(keysOf(images[5]), "keys.json"), keys))
	out := r.read(slices.Concat([]string{linked, r.copyOf(images[2])}, images[2:]), "rebuild", "web-1", "--format", "raw")
	r.expect(out, 0, string(lines(1, 100)))
	r.expect(out, 0, "both images of server 2")
	r.expect(out, 0, "servers [3 4 5 6 7 8 9]")
}
