package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"
)

const journalRemote = "/lib/systemd/systemd-journal-remote"

// slogencrypt insists on the MAC file of an earlier log. Given an empty one it
// seals everything and then exits with 1, so only slogverify can judge its work.
const sealSyslogNG = `
slogkey --master-key master.key
slogkey --derive-host-key master.key address serial host.key
touch none.mac
slogencrypt --key-file host.key --mac-file none.mac next.key log.mac plain.log sealed.log || test -s log.mac`

func (s *sample) verifySyslogNG(ctx context.Context) error {
	if err := os.WriteFile(s.path("plain.log"), s.text, 0o600); err != nil {
		return err
	}
	if _, err := s.command(ctx, "sh", "-ec", sealSyslogNG); err != nil {
		return err
	}
	err := s.time(ctx, "syslog-ng `slogverify`", "slogverify", "--key-file", "host.key", "--mac-file", "log.mac", "sealed.log", "opened.log")
	if err != nil {
		return err
	}
	return s.compare(s.path("opened.log"), len("00000000000000000000: "))
}

// The sealing key has a fixed place under /var/log. In a mount namespace of
// its own, this script leaves the machine's real key alone.
const sealJournal = `
mount -t tmpfs none /var/log
mkdir -p journal /var/log/journal/$(cat /etc/machine-id)
journalctl --setup-keys
` + journalRemote + ` --seal=yes --compress=no --output "$PWD/journal/log.journal" log.export`

// verifyJournal gives journald its best case: no field but the message, where
// a real entry has some twenty.
func (s *sample) verifyJournal(ctx context.Context) error {
	var export []byte
	n, begin := int64(0), time.Now().Add(time.Minute).UnixMicro() // not before the key is made
	for line := range bytes.Lines(s.text) {
		n++
		export = fmt.Appendf(export, "__REALTIME_TIMESTAMP=%d\n__MONOTONIC_TIMESTAMP=%d\n_BOOT_ID=%032x\nMESSAGE=%s\n", begin+n, n, 1, line)
	}
	if err := os.WriteFile(s.path("log.export"), export, 0o600); err != nil {
		return err
	}
	_, err := s.command(ctx, "unshare", "--map-root-user", "--mount", "sh", "-ec", sealJournal)
	key, keyErr := os.ReadFile(s.path("out"))
	if err = errors.Join(err, keyErr); err != nil {
		return err
	}
	if err := s.checkSealed(ctx); err != nil {
		return err
	}
	err = s.time(ctx, "`journalctl --verify`", "journalctl", "--directory", "journal", "--verify", "--verify-key", string(bytes.TrimSpace(key)))
	if err != nil {
		return err
	}
	if _, err := s.command(ctx, "journalctl", "--directory", "journal", "--output", "cat"); err != nil {
		return err
	}
	return s.compare(s.path("out"), 0)
}

// checkSealed is needed because a file without seals passes too, and faster.
func (s *sample) checkSealed(ctx context.Context) error {
	_, err := s.command(ctx, "journalctl", "--directory", "journal", "--header")
	headers, readErr := os.ReadFile(s.path("out"))
	if err = errors.Join(err, readErr); err != nil {
		return err
	}
	if bytes.Count(headers, []byte("flags: SEALED")) != bytes.Count(headers, []byte("File path:")) {
		return errors.New("some journal files were not sealed")
	}
	return nil
}
