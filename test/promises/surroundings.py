"""What some scenarios put around the nodes: small disks that really fill or lose power, clocks that can be set, and a remote store."""

import contextlib
import fcntl
import glob
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import threading
from random import Random

from world import HarnessError, MachineLacks, Process, Server, World, until

# The programs are static and read the clock without a system call, so nothing can be put in front of it at run time.
# This goes into the standard library's package time. Like a real step of the clock, it leaves monotonic readings alone.
READS_THE_CLOCK = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
CLOCK_ERROR = """package time

import (
	"syscall"
	"unsafe"
)

var clockError = func() *int64 {
	name, _ := syscall.Getenv("CLOCK_ERROR_FILE")
	file, err := syscall.Open(name, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		panic(err)
	}
	shared, err := syscall.Mmap(file, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*int64)(unsafe.Pointer(&shared[0]))
}()
"""

SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2  # EXT4_IOC_SHUTDOWN, and EXT4_GOING_FLAGS_NOLOGFLUSH
LOOP_DEVICES = 7  # their major number


def go(folder, *args, **environment):
    done = subprocess.run(["go", *args], cwd=folder, env={**os.environ, "CGO_ENABLED": "0", **environment}, capture_output=True, text=True)
    if done.returncode != 0:
        raise HarnessError(f"go {' '.join(args)} failed: {done.stderr}")
    return done.stdout.strip()


class Disk:
    """A small file system in a namespace of its own, which ends with the run. The path becomes a link to it."""

    def __init__(self, world, path, size):
        self.world, self.path = world, path
        mount_point = f"{world.folder}/mount-{next(world.serials)}"
        os.mkdir(mount_point)
        script = f'mount -t tmpfs -o size={size},mode=700 disk "$0" && ln -s "/proc/$$/root$0" "$1" && exec sleep infinity'
        holder = Process(world, None, ["unshare", "-rm", "sh", "-c", script, mount_point, path])
        until(lambda: os.path.exists(path) or not holder.running(), 30)
        if not os.path.exists(path):
            raise MachineLacks("it needs 'unshare -rm' to mount a file system")

    @contextlib.contextmanager
    def filled(self):
        """Takes every free byte, as another program would, and goes on taking what is freed."""
        ballast, over = open(f"{self.path}/ballast", "wb", buffering=0), threading.Event()

        def take_all():
            for size in (1 << 20, 1 << 12):
                with contextlib.suppress(OSError):
                    while True:
                        ballast.write(bytes(size))

        def go_on():
            while not over.wait(0.02):
                take_all()

        take_all()
        thread = self.world.thread(go_on)
        try:
            yield
        finally:
            over.set()
            thread.join()
            ballast.close()
            os.remove(ballast.name)


class PoweredDisk:
    """An ext4 on a loop device, in a namespace of its own, which can lose all that was not synced. The path becomes a link to it."""

    MOUNT = 'mount -o loop,commit=300,noauto_da_alloc "$0.image" "$0"'

    def __init__(self, world, path, size):
        self.world, self.path, self.mount_point = world, path, f"{world.folder}/mount-{next(world.serials)}"
        os.mkdir(self.mount_point)
        script = f'mkfs.ext4 -q -b 4096 "$0.image" {size} >/dev/null && {self.MOUNT} && ln -s "/proc/$$/root$0" "$1" && exec sleep infinity'
        self.holder = Process(world, None, ["unshare", "-m", "sh", "-c", script, self.mount_point, path])
        until(lambda: os.path.exists(path) or not self.holder.running(), 30)
        if not os.path.exists(path):
            raise MachineLacks("it needs root, loop devices and mkfs.ext4")

    def sync(self):
        self.world.tool("sync", "--file-system", f"{self.path}/")

    def cut(self, process):
        """Ends a process and the disk's writing in one moment. Returns whether a mark that was not synced is lost."""
        folder, mark = os.open(self.path, os.O_RDONLY), f"{self.path}/unsynced"
        try:
            if os.major(os.fstat(folder).st_dev) != LOOP_DEVICES or not self.holder.running():
                raise HarnessError(f"{self.path} is not on its own disk")
            with open(mark, "wb") as f:
                f.write(written := os.urandom(16))
            process.asked_to_end = True
            process.popen.send_signal(signal.SIGKILL)
            fcntl.ioctl(folder, SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        finally:
            os.close(folder)
        process.wait()
        script = f'until umount "$0"; do sleep 0.1; done; {self.MOUNT}'
        self.world.tool("nsenter", "--mount", "--target", self.holder.popen.pid, "sh", "-c", script, self.mount_point)
        with contextlib.suppress(FileNotFoundError), open(mark, "rb") as f:
            return f.read() != written
        return True


class Clocks:
    """Builds the programs once more, with a wall clock that is wrong by the seconds in a file."""

    def __init__(self, world):
        self.program, self.swlab, folder = f"{world.folder}/shardwitness", f"{world.folder}/swlab", f"{world.folder}/overlay"
        package = go(world.root, "env", "GOROOT") + "/src/time"
        with open(f"{package}/time.go") as f:
            source = f.read()
        if source.count(READS_THE_CLOCK) != 1:
            raise HarnessError("this version of Go reads the clock in another way")
        files = {"time.go": source.replace(READS_THE_CLOCK, READS_THE_CLOCK + "\tsec += *clockError\n"), "clock_error.go": CLOCK_ERROR}
        overlay = json.dumps({"Replace": {f"{package}/{name}": f"{folder}/{name}" for name in files}})
        os.mkdir(folder)
        for name, text in {**files, "overlay.json": overlay}.items():
            with open(f"{folder}/{name}", "w") as f:
                f.write(text)
        self.overlay = f"{folder}/overlay.json"
        go(world.root, "build", "-trimpath", "-overlay", self.overlay, "-o", f"{world.folder}/", "./cmd/...", GOEXPERIMENT="runtimesecret")

    def fit(self, emitter):
        emitter.clock = Clock(f"{emitter.world.folder}/clock-{emitter.name}")
        emitter.program = ["env", f"CLOCK_ERROR_FILE={emitter.clock.path}", self.program]


class Clock:
    def __init__(self, path):
        self.path = path
        with open(path, "wb") as f:
            f.write(bytes(8))

    def set_error(self, seconds):
        with open(self.path, "r+b") as f:
            f.write(struct.pack("=q", seconds))


class RemoteStore:
    """A real S3 server behind the proxy, with a bucket for each server."""

    name, port, user, password = "store", 7800, "tester", "not-a-secret"

    def __init__(self, world, overlay=None):
        """With the overlay of Clocks, it goes by the same clock as the servers."""
        self.world, self.folder = world, f"{world.folder}/buckets"
        program = f"{world.folder}/versitygw"
        flags = ["-overlay", overlay] if overlay else []
        go(f"{world.root}/tools/s3", "build", "-trimpath", *flags, "-o", program, "github.com/versity/versitygw/cmd/versitygw", GOFLAGS="")
        attributes = f"{world.folder}/bucket-attributes"
        os.mkdir(self.folder)
        os.mkdir(attributes)
        Process(world, self.name, [program, "--access", self.user, "--secret", self.password, "--port", f"{world.address}:{self.port + 100}",
                                   "--quiet", "posix", "--sidecar", attributes, self.folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        world.order(listen=[world.address, self.port], to=[world.address, self.port + 100], node=self.name)
        self.await_start()

    def await_start(self) -> None:
        def listens():
            with socket.socket() as s:
                return s.connect_ex((self.world.address, self.port + 100)) == 0

        if not until(listens, 60):
            raise HarnessError("the remote store did not start")

    def make_bucket(self, server: Server) -> None:
        os.mkdir(f"{self.folder}/server-{server.index}")

    def segments(self, server: Server) -> list[str]:
        return sorted(glob.glob(f"{self.folder}/server-{server.index}/**/*.segment", recursive=True))

    def spoil(self, server: Server, dice: Random, part: float) -> None:
        for path in self.segments(server):
            with contextlib.suppress(OSError):
                how = dice.random()
                if how < part / 2:
                    os.remove(path)
                elif how < part:
                    os.truncate(path, dice.randint(0, os.path.getsize(path)))

    def fit(self, server, directly=False):
        bucket = f"server-{server.index}"
        server.store = self
        self.make_bucket(server)
        server.program = ["env", f"AWS_ACCESS_KEY_ID={self.user}", f"AWS_SECRET_ACCESS_KEY={self.password}", self.world.program]
        server.flags = ["--remote", f"http://{self.world.address}:{self.port + 100 * directly}/{bucket}/shares", "--remote-after", "1s"]


class Minio(RemoteStore):
    """MinIO in that place. Every other bucket keeps versions."""

    def __init__(self, world: World) -> None:
        if not shutil.which("minio") or not shutil.which("mc"):
            raise MachineLacks("it needs MinIO's programs 'minio' and 'mc'")
        self.world, self.folder, self.address = world, f"{world.folder}/buckets", f"{world.address}:{self.port + 100}"
        os.mkdir(self.folder)
        world.order(listen=[world.address, self.port], to=[world.address, self.port + 100], node=self.name)
        self.start()

    def start(self) -> None:
        settings = [f"MINIO_ROOT_USER={self.user}", f"MINIO_ROOT_PASSWORD={self.password}", "MINIO_BROWSER=off", "MINIO_UPDATE=off"]
        command = ["minio", "server", "--quiet", "--certs-dir", f"{self.world.folder}/minio-certs", "--address", self.address, self.folder]
        with open(f"{self.world.logs}/minio.txt", "ab") as log:
            self.process = Process(self.world, self.name, ["env", *settings, *command], stdout=log, stderr=log)
        self.await_start()
        self.mc("ready", "store")

    def mc(self, *args: str, check: bool = True) -> str:
        alias = f"MC_HOST_store=http://{self.user}:{self.password}@{self.address}"
        return self.world.tool("env", alias, "mc", "--config-dir", f"{self.world.folder}/mc", *args, check=check)[1]

    def make_bucket(self, server: Server) -> None:
        self.mc("mb", *["--with-versioning"] * (server.index % 2), f"store/server-{server.index}")

    def segments(self, server: Server) -> list[str]:
        return self.mc("find", f"store/server-{server.index}", "--name", "*.segment").split()

    def spoil(self, server: Server, dice: Random, part: float) -> None:
        if lost := [name for name in self.segments(server) if dice.random() < part]:
            self.mc("rm", *lost, check=False)  # the server may have deleted one meanwhile
