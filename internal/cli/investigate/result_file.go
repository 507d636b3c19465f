package investigate

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/durable"
)

// A resultFile is readable only by its owner, and gets its name only once it is
// whole. A nil one stands for a file that was not asked for.
//
// Evidence holds secrets, so a command that dies must not leave a part of it where nobody looks.
// The file therefore has no name at all while it is written, if the file system allows that.
type resultFile struct {
	*bufio.Writer
	disk    durable.FS
	syncAll func(path string) error // syncs the file system that a file is in
	file    *os.File
	name    string // as it was given
	target  string // what keep replaces; empty for a pipe or a device, which is written directly
	hidden  string // the file's name until then, if it has one

	// onSetAside, if it is set, keeps an earlier file from being replaced, and is told that file's new name.
	onSetAside func(name string)
}

// createEvidence is createResult for a file that replaces none: what it finds may be all that a purge has left.
func createEvidence(cmd *cobra.Command, name string) (*resultFile, error) {
	if isLinkBehindProc(name) {
		return nil, command.UsageError("%s is a link that is reached through /proc, so what it leads to could not be kept: name that file itself", name)
	}
	r, err := createResult(name)
	if r != nil {
		r.onSetAside = func(aside string) { command.Say(cmd, "The earlier %s is kept as %s.", name, aside) }
	}
	return r, err
}

// isLinkBehindProc reports whether a name such as /proc/1/root/link leads to an earlier file.
// That may be in another mount namespace, where resolving the link would not find it.
func isLinkBehindProc(name string) bool {
	isDescriptor := filepath.Base(filepath.Dir(name)) == "fd"
	if !strings.HasPrefix(name, "/proc/") || isDescriptor || replaceable(name) != "" {
		return false
	}
	earlier, err := os.Stat(name)
	return err == nil && earlier.Mode().IsRegular() && earlier.Size() > 0
}

func createResult(name string) (*resultFile, error) {
	if name == "" {
		return nil, nil
	}
	r := &resultFile{disk: durable.OS, syncAll: syncFileSystemOf, name: name, target: replaceable(name)}
	if err := r.open(); err != nil {
		return nil, fmt.Errorf("cannot write %s: %w", name, err)
	}
	r.Writer = bufio.NewWriterSize(r.file, 256<<10)
	return r, nil
}

// replaceable returns the file that a result of the given name takes the place of. It is
// empty if the name stands for a pipe, a device or a descriptor, such as /dev/stderr.
func replaceable(name string) string {
	info, err := os.Lstat(name)
	if err != nil || info.Mode().IsRegular() {
		return name
	}
	// Other folders in /dev, such as /dev/shm, have links like any others.
	if folder := filepath.Dir(name); folder == "/dev" || folder == "/dev/fd" || strings.HasPrefix(name, "/proc/") {
		return ""
	}
	linked, err := filepath.EvalSymlinks(name)
	if err != nil || linked == name {
		return ""
	}
	return replaceable(linked)
}

func (r *resultFile) open() (err error) {
	if r.target == "" {
		r.file, err = openDirectly(r.name)
		return err
	}
	r.file = createNameless(filepath.Dir(r.target))
	if r.file != nil {
		return nil
	}
	// A closed pipe would end the process before discard has removed the hidden file.
	signal.Ignore(syscall.SIGPIPE)
	hidden := r.newHiddenName()
	r.file, err = durable.OpenPrivate(hidden, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err == nil {
		r.hidden = hidden
	}
	return err
}

// openDirectly opens a pipe, a device or a descriptor. A name for the standard output or error gets
// a copy of that descriptor. If the file behind it were opened anew, the two would overwrite each other.
func openDirectly(name string) (*os.File, error) {
	for _, standard := range []*os.File{os.Stdout, os.Stderr} {
		if isOpenAs(name, standard) {
			return duplicate(standard, name)
		}
	}
	return durable.OpenPrivate(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
}

// isOpenAs reports whether a name stands for the regular file that is open as file.
func isOpenAs(name string, file *os.File) bool {
	named, err := os.Stat(name)
	if err != nil || !named.Mode().IsRegular() {
		return false
	}
	open, err := file.Stat()
	return err == nil && os.SameFile(named, open)
}

// checkResultNames refuses a result that would replace the entries, the warnings, another result,
// or a file that the command reads. An empty name stands for a file that was not asked for.
func checkResultNames(results []string, read ...string) error {
	var taken []string
	for _, name := range read {
		taken = append(taken, destination(name))
	}
	for _, name := range results {
		target := destination(name)
		if target == "" {
			continue
		}
		if isOpenAs(target, os.Stdout) {
			return command.UsageError("the entries are being written to %s: choose another name", name)
		}
		if isOpenAs(target, os.Stderr) {
			return command.UsageError("the warnings are being written to %s: choose another name", name)
		}
		if slices.ContainsFunc(taken, func(other string) bool { return isSamePlace(target, other) }) {
			return command.UsageError("%s is given for two files, and one would replace the other: choose another name", name)
		}
		taken = append(taken, target)
	}
	return nil
}

// checkEvidenceName refuses evidence that would be mixed with the entries or the warnings.
// A report can be read among them, but evidence with anything else in it does not verify.
func checkEvidenceName(name string) error {
	named, err := os.Stat(name)
	if err != nil || named.Mode()&os.ModeCharDevice != 0 {
		return nil
	}
	for _, standard := range []*os.File{os.Stdout, os.Stderr} {
		open, err := standard.Stat()
		if err == nil && os.SameFile(named, open) {
			return command.UsageError("the entries or the warnings are being written to %s: choose another name for the evidence", name)
		}
	}
	return nil
}

// destination returns the file in which a result ends up, also by way of a descriptor or of a link
// to a file that does not exist yet. It is empty for what results can share, such as a pipe or the standard error.
func destination(name string) string {
	if target := replaceable(name); target != "" || name == "" {
		return target
	}
	info, err := os.Stat(name)
	isShared := err == nil && !info.Mode().IsRegular() || isOpenAs(name, os.Stdout) || isOpenAs(name, os.Stderr)
	if isShared {
		return ""
	}
	const mostLinks = 40 // as in the kernel
	for range mostLinks {
		linked, err := os.Readlink(name)
		if err != nil {
			break
		}
		if !filepath.IsAbs(linked) {
			folder, _ := filepath.Split(name)
			linked = folder + linked
		}
		name = linked
	}
	return name
}

// isSamePlace reports whether two paths end in the same name in the same folder. The file need not exist.
func isSamePlace(a, b string) bool {
	folderOfA, nameOfA := filepath.Split(a)
	folderOfB, nameOfB := filepath.Split(b)
	infoOfA, errOfA := os.Stat(folderOfA + ".")
	infoOfB, errOfB := os.Stat(folderOfB + ".")
	return nameOfA == nameOfB && errOfA == nil && errOfB == nil && os.SameFile(infoOfA, infoOfB)
}

func descriptorPath(file *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", file.Fd()) }

func (r *resultFile) newHiddenName() string {
	return filepath.Join(filepath.Dir(r.target), ".shardwitness-"+rand.Text())
}

// keep gives the file its name. A power cut leaves the earlier file of that name or all of
// this one, and this one once keep has returned: evidence may be all that a purge leaves.
func (r *resultFile) keep() error {
	if r == nil {
		return nil
	}
	if r.target == "" {
		return cmp.Or(r.Flush(), r.syncIfRegular(), r.file.Close())
	}
	if err := r.Flush(); err != nil {
		return err
	}
	// This can take long, so it comes while a command that dies still leaves nothing behind.
	if err := r.syncFile(cmp.Or(r.hidden, descriptorPath(r.file))); err != nil {
		return fmt.Errorf("cannot write %s: %w", r.name, err)
	}
	// A link cannot replace a file, so that takes a rename too.
	if r.hidden == "" {
		signal.Ignore(syscall.SIGPIPE) // entries may still be on their way to a closed pipe
		hidden := r.newHiddenName()
		if err := giveName(r.file, hidden); err != nil {
			return fmt.Errorf("cannot write %s: %w", r.name, err)
		}
		r.hidden = hidden
	}
	if err := r.file.Close(); err != nil {
		return err
	}
	if err := r.setEarlierAside(); err != nil {
		return err
	}
	if err := r.disk.Rename(r.hidden, r.target); err != nil {
		return err
	}
	r.hidden = ""
	return r.syncName(r.target)
}

func (r *resultFile) setEarlierAside() error {
	earlier, err := os.Lstat(r.target)
	if r.onSetAside == nil || err != nil || earlier.Size() == 0 {
		return nil
	}
	for n := 1; ; n++ {
		aside := fmt.Sprintf("%s.earlier-%d", r.target, n)
		if _, err := os.Lstat(aside); err == nil {
			continue
		}
		if err := r.disk.Rename(r.target, aside); err != nil {
			return err
		}
		r.onSetAside(aside)
		return nil
	}
}

// syncIfRegular is for a result that is written directly. A descriptor, or a link to a
// file that did not exist, can lead to a file like any other.
func (r *resultFile) syncIfRegular() error {
	info, err := r.file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	if err := unlessUnsyncable(r.file.Sync()); err != nil {
		return err
	}
	path, err := filepath.EvalSymlinks(r.name)
	if err != nil {
		return nil // the file has no name that could be synced
	}
	return r.syncName(path)
}

// syncName makes a file's name durable. A folder that may not be read cannot be synced
// by itself, so its whole file system is.
func (r *resultFile) syncName(path string) error {
	err := r.disk.SyncDir(filepath.Dir(path))
	if errors.Is(err, os.ErrPermission) {
		err = r.syncAll(path)
	}
	return unlessUnsyncable(err)
}

func (r *resultFile) syncFile(path string) error {
	file, err := r.disk.Open(path, modeForSync)
	if err != nil {
		return unlessUnsyncable(err)
	}
	defer file.Close()
	return unlessUnsyncable(file.Sync())
}

// unlessUnsyncable lets a result be kept where nothing can be synced: on some shared file
// systems, and if the file may be written to but not read.
func unlessUnsyncable(err error) error {
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, os.ErrPermission) {
		return nil
	}
	return err
}

// discard removes the file, unless it was kept.
func (r *resultFile) discard() {
	if r == nil {
		return
	}
	r.file.Close()
	if r.hidden != "" {
		os.Remove(r.hidden)
	}
}
