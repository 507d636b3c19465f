"""What some scenarios put around the nodes: small disks that really fill, clocks that can be set, and a remote store."""

import contextlib
import json
import os
import socket
import struct
import subprocess
import threading

from world import HarnessError, Process, until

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
            raise HarnessError("this machine does not let 'unshare -rm' mount a file system")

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


class Clocks:
    """Builds the product once more, with a wall clock that is wrong by the seconds in a file."""

    def __init__(self, world):
        self.program, folder = f"{world.folder}/shardwitness", f"{world.folder}/overlay"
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
        go(world.root, "build", "-trimpath", "-overlay", f"{folder}/overlay.json", "-o", self.program, "./cmd/shardwitness", GOEXPERIMENT="runtimesecret")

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

    def __init__(self, world):
        self.world, self.folder = world, f"{world.folder}/buckets"
        program = go(f"{world.root}/tools/s3", "tool", "-n", "versitygw", GOFLAGS="")
        attributes = f"{world.folder}/bucket-attributes"
        os.mkdir(self.folder)
        os.mkdir(attributes)
        Process(world, self.name, [program, "--access", self.user, "--secret", self.password, "--port", f"{world.address}:{self.port + 100}",
                                   "--quiet", "posix", "--sidecar", attributes, self.folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        world.order(listen=[world.address, self.port], to=[world.address, self.port + 100], node=self.name)

        def listens():
            with socket.socket() as s:
                return s.connect_ex((world.address, self.port + 100)) == 0

        if not until(listens, 60):
            raise HarnessError("the remote store did not start")

    def fit(self, server):
        bucket = f"server-{server.index}"
        server.bucket = f"{self.folder}/{bucket}"
        os.mkdir(server.bucket)
        server.program = ["env", f"AWS_ACCESS_KEY_ID={self.user}", f"AWS_SECRET_ACCESS_KEY={self.password}", self.world.program]
        server.flags = ["--remote", f"http://{self.world.address}:{self.port}/{bucket}/shares", "--remote-after", "1s"]
