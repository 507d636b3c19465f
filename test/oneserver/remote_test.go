package oneserver

import (
	"archive/tar"
	"bufio"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"

	"github.com/shardwitness/shardwitness/internal/lab/rig"
)

// This file lets BenchmarkFleet drive a server on another machine, to measure its link and its disk too.
// The server's keys cross the network in the clear, so use a network of your own.

var (
	there     = flag.String("there", "", "for BenchmarkFleet: the machine on which you will start the server")
	here      = flag.String("here", "127.0.0.1", "this machine, as the server is to call it")
	firstPort = flag.Int("port", 7400, "with -there: the server's port; the next two are for its metrics and for fetching its folder")
)

func portOn(machine string, offset int) string {
	return net.JoinHostPort(machine, strconv.Itoa(*firstPort+offset))
}

// handOver gives the server's folder to the first caller, and says how to start the server in it.
func (s *server) handOver() {
	listener, err := net.Listen("tcp", portOn(*here, 2))
	must(err)
	defer listener.Close()
	fmt.Printf("On %s, run this with bash in an empty folder:\n", *there)
	fmt.Printf("tar x < /dev/tcp/%s/%d && shardwitness %s\n", *here, *firstPort+2, strings.Join(s.arguments(), " "))
	conn, err := listener.Accept()
	must(err)
	defer conn.Close()
	archive := tar.NewWriter(conn)
	must(archive.AddFS(os.DirFS(s.dir)))
	must(archive.Close())
}

// spent returns what the server has used so far.
func (s *server) spent() rig.Spent {
	if *there != "" {
		return rig.Spent{"µs": s.metric("process_cpu_seconds_total") * 1e6}
	}
	return rig.SpentBy(s.process.Process.Pid)
}

// mebibytes returns the server's memory: the peak if it is on this machine, and else the present.
func (s *server) mebibytes() float64 {
	if *there != "" {
		return s.metric("process_resident_memory_bytes") / (1 << 20)
	}
	return peakMemory(s.process.Process.Pid) / 1024
}

func (s *server) metric(name string) float64 {
	response, err := http.Get("http://" + s.metrics + "/metrics")
	must(err)
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if text, isIt := strings.CutPrefix(lines.Text(), name+" "); isIt {
			value, err := strconv.ParseFloat(text, 64)
			must(err)
			return value
		}
	}
	panic("the server has no metric " + name)
}
