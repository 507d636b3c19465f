package cli

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
)

// A monitor is the HTTP endpoint through which a long-running command is watched.
type monitor struct {
	registry *prometheus.Registry
	address  string
	pprof    bool
}

// monitorFlags adds --metrics and --pprof.
func monitorFlags(cmd *cobra.Command) *monitor {
	m := &monitor{registry: prometheus.NewRegistry()}
	cmd.Flags().StringVar(&m.address, "metrics", "", "serve /metrics, /healthz and /readyz on `ADDR`, in plain HTTP")
	cmd.Flags().BoolVar(&m.pprof, "pprof", false, "also serve /debug/pprof on the --metrics address")
	return m
}

// start serves until stop is called, if --metrics was given. /readyz fails with
// the error that ready returns.
func (m *monitor) start(log *slog.Logger, ready func() error) (stop func(), err error) {
	if m.address == "" {
		if m.pprof {
			return nil, usageError("--pprof needs --metrics")
		}
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", m.address)
	if err != nil {
		return nil, fmt.Errorf("--metrics: %w", err)
	}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	web := &http.Server{
		Handler:           m.routes(ready),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
	go web.Serve(listener)
	log.Info("serving metrics", "address", listener.Addr().String())
	return func() { web.Close() }, nil
}

func (m *monitor) routes(ready func() error) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8}))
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
