package input

import (
	"net"
	"os"
	"sync"
	"time"

	"github.com/coreos/go-systemd/v22/activation"
	"github.com/coreos/go-systemd/v22/daemon"
	"golang.org/x/sys/unix"
)

// A log that was removed under its writer cannot be opened again. So a stop leaves it with systemd, which gives it
// to the next start. If that gets nothing, as after a kill or without systemd, it seals that the file has gone (R25).

const keptName = "FDNAME=removed-log"

// keptFiles returns those that the last run has left, by their identities. They are closed once a start has had time to take them.
var keptFiles = sync.OnceValue(func() map[fileID]*os.File {
	files := map[fileID]*os.File{}
	for _, file := range activation.Files(true) {
		if v, isRegular := versionAt(nameInProc(file)); isRegular {
			files[v.fileID] = file
		}
		time.AfterFunc(keptForAStart, func() { file.Close() })
	}
	if len(files) > 0 {
		daemon.SdNotify(false, "FDSTOREREMOVE=1\n"+keptName) // or their blocks would never be freed
	}
	return files
})

// keepForNextStart reports whether a removed file is left with systemd. A rotated one whose writer has not
// shown itself is not: it has mostly been compressed, and only closing it shows that nothing more can come.
func (f *follower) keepForNextStart(l *logFile) bool {
	socket := os.Getenv("NOTIFY_SOCKET")
	if socket == "" || l.file == nil || l.removedAt.IsZero() || !l.grewLate && f.wasRemovedAsRotated(l) {
		return false
	}
	sender, err := net.ListenUnixgram("unixgram", &net.UnixAddr{})
	if err != nil {
		return false
	}
	defer sender.Close()
	sender.SetWriteDeadline(time.Now().Add(lookEvery))
	_, _, err = sender.WriteMsgUnix([]byte("FDSTORE=1\n"+keptName), unix.UnixRights(int(l.file.Fd())), &net.UnixAddr{Name: socket, Net: "unixgram"})
	return err == nil
}

// reopenKept gives l the file that the last run has left with systemd, if it has.
func (f *follower) reopenKept(l *logFile) {
	kept := keptFiles()[l.fileID]
	if kept == nil {
		return
	}
	file, err := os.Open(nameInProc(kept))
	if err != nil {
		return
	}
	v, _ := versionAt(nameInProc(file))
	if v.fileID != l.fileID || !f.owners.take(f, v, file, byPosition) {
		file.Close()
		return
	}
	f.written.addOpened(file)
	l.file, l.removedAt, l.grewLate = file, time.Now(), true
}
