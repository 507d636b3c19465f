#!/bin/bash
# Records what one version of journald leaves on the disk and in memory, at ten moments of two boots.
# Usage, as root: record.sh JOURNALD NAME.tar.zst, with the journalctl of that version first on PATH.
# AT_EACH_MOMENT may name a program, which is given the folder of each moment to add files to.
set -eu
[ -n "${IS_APART:-}" ] || IS_APART=1 exec unshare --mount --uts "$0" "$@"
journald=$1
archive=$(realpath "$2")
moments=$(mktemp -d)
logged=0
trap 'kill $daemon; rm -r "$moments"' EXIT

hostname web-1
mount -t tmpfs log /var/log
echo 0123456789abcdef0123456789abcdef >/var/log/machine-id
mount --bind /var/log/machine-id /etc/machine-id

start() {
	env -i SYSTEMD_LOG_TARGET=null unshare --net "$journald" &
	daemon=$!
	until journalctl --sync 2>/dev/null; do sleep 0.1; done
}
stop() {
	kill $daemon
	wait $daemon
}
boot() {
	mount -t tmpfs run /run
	mkdir -p /run/systemd/journald.conf.d /run/systemd/journal /run/log/journal
	printf '%s\n' '[Journal]' ReadKMsg=no Audit= ForwardToWall=no RuntimeMaxFileSize=1M SystemMaxFileSize=1M \
		>/run/systemd/journald.conf.d/test.conf
	cat /proc/sys/kernel/random/uuid >/run/boot_id
	mount --bind /run/boot_id /proc/sys/kernel/random/boot_id
	start
}
log() { # as which user, and how many records
	seq -f 'entry %g' $logged $((logged + $2 - 1)) | (cd / && setpriv --reuid "$1" /usr/bin/systemd-cat)
	logged=$((logged + $2))
	until journalctl --merge --output=cat | grep -qx "entry $((logged - 1))"; do sleep 0.1; done
}
moment() {
	journalctl --sync
	mkdir -p "$moments/$1/run/log" "$moments/$1/var/log"
	cp -r /run/log/journal "$moments/$1/run/log"
	[ ! -d /var/log/journal ] || cp -r /var/log/journal "$moments/$1/var/log"
	"${AT_EACH_MOMENT:-true}" "$moments/$1"
}

boot
log 0 3; moment 0-in-memory
log 1000 3; moment 1-more-in-memory
mkdir /var/log/journal; journalctl --flush
log 0 3; log 1000 9; moment 2-flushed
journalctl --relinquish-var
log 0 3; moment 3-in-memory-again
log 0 2; moment 4-more-in-memory
journalctl --flush
log 1001 2; log 0 2; log 1000 6; moment 5-flushed-again
stop; start
log 0 2; journalctl --rotate; log 1000 20; moment 6-restarted-and-rotated
stop; boot
log 0 3; moment 7-next-boot
log 0 120; journalctl --flush
log 1000 2; log 0 2; moment 8-flushed
log 1001 2; log 0 2; moment 9-last
tar --create --sort=name --owner=0 --group=0 --directory="$moments" . | zstd -19 --long=24 --force --quiet -o "$archive"
