package command

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
)

// A Monitor is the HTTP endpoint through which a long-running command is watched.
type Monitor struct {
	Registry *prometheus.Registry
	Address  string
	pprof    bool
	// WaitsForPort has the command run without its monitor while another program has the address.
	WaitsForPort bool
}

// MonitorFlags adds --metrics and --pprof.
func MonitorFlags(cmd *cobra.Command) *Monitor {
	m := &Monitor{Registry: prometheus.NewRegistry()}
	// The alerts in deploy/ rest on these pages. They are off until an address is given, because they are plain HTTP
	// and ask for no key. Turn them on in every deployment, on an address that only the monitoring can reach. The gain
	// was not measured. No journal entry is about this switch; the nearest is journal/operating.md.
	cmd.Flags().StringVar(&m.Address, "metrics", "", "serve /metrics, /healthz and /readyz on `ADDR`, in plain HTTP")
	// Profiles show where time and memory go. They are off because whoever reaches the address could read them, and
	// keep the process busy making them. Turn them on while looking into a slow or large process. The gain was not
	// measured. No journal entry is about this switch; the nearest is journal/server-cost.md.
	cmd.Flags().BoolVar(&m.pprof, "pprof", false, "also serve /debug/pprof on the --metrics address")
	return m
}

// Start serves until stop is called, if --metrics was given. /readyz fails with
// the error that ready returns.
func (m *Monitor) Start(log *slog.Logger, ready func() error) (stop func(), err error) {
	if m.Address == "" {
		if m.pprof {
			return nil, UsageError("--pprof needs --metrics")
		}
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", m.Address)
	mustWait := m.WaitsForPort && (errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, syscall.EADDRNOTAVAIL))
	if err != nil && !mustWait {
		return nil, fmt.Errorf("--metrics: %w", err)
	}
	m.Registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.Registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "shardwitness_ready", Help: "1 while /readyz succeeds."},
		func() float64 { return OneIf(ready() == nil) }))
	if mustWait {
		log.Warn("cannot serve metrics, and will keep trying", "error", err)
		ctx, cancel := context.WithCancel(context.Background())
		go m.serveOnceFree(ctx, log, ready)
		return cancel, nil
	}
	log.Info("serving metrics", "address", listener.Addr().String())
	return m.serve(listener, log, ready), nil
}

func (m *Monitor) serveOnceFree(ctx context.Context, log *slog.Logger, ready func() error) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
		listener, err := net.Listen("tcp", m.Address)
		if err == nil {
			log.Info("serving metrics", "address", listener.Addr().String())
			context.AfterFunc(ctx, m.serve(listener, log, ready))
			return
		}
	}
}

func (m *Monitor) serve(listener net.Listener, log *slog.Logger, ready func() error) (stop func()) {
	web := &http.Server{
		ConnState:         new(monitorConnections).note,
		Handler:           m.routes(ready),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
	go web.Serve(listener)
	return func() { web.Close() }
}

// maxMonitorConnections is enough for a few scrapers and probes. Anyone can call this port, and
// must not use up the files and the memory that the main job needs.
const maxMonitorConnections = 32

// monitorConnections hangs up on the connection that has asked nothing for longest, when there
// are too many. Refusing the newcomer instead would let a crowd keep the scrapers out.
type monitorConnections struct {
	mu   sync.Mutex
	open []net.Conn // the one with the latest request is last
}

func (m *monitorConnections) note(conn net.Conn, state http.ConnState) {
	m.mu.Lock()
	defer m.mu.Unlock()
	at := slices.Index(m.open, conn)
	isKnown := at >= 0
	switch {
	case state == http.StateNew:
		m.open = append(m.open, conn)
	case state == http.StateActive && isKnown:
		m.open = slices.Delete(m.open, at, at+1)
		m.open = append(m.open, conn)
	case state == http.StateClosed && isKnown:
		m.open = slices.Delete(m.open, at, at+1)
	}
	if len(m.open) > maxMonitorConnections {
		m.open[0].Close()
		m.open = slices.Delete(m.open, 0, 1)
	}
}

func (m *Monitor) routes(ready func() error) http.Handler {
	mux := http.NewServeMux()
	// Only maxMonitorConnections bounds the requests. Callers who never read could fill any lower bound.
	mux.Handle("GET /metrics", promhttp.HandlerFor(m.Registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	if m.pprof {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return mux
}

func OneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
