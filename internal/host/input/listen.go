package input

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/netutil"
)

// maxConnections bounds the connections of one listener. More wait their turn.
const maxConnections = 256

// Loopback puts an address that is only a port, with or without a colon, on loopback.
func Loopback(address string) string {
	if port := strings.TrimPrefix(address, ":"); port != "" && !strings.Contains(port, ":") {
		return "127.0.0.1:" + port
	}
	return address
}

// errNoPort is for "" and ":", which package net takes to mean every interface.
var errNoPort = errors.New("use PORT for loopback, or HOST:PORT")

func listenTCP(address string) (net.Listener, error) {
	if address == "" || address == ":" {
		return nil, errNoPort
	}
	l, err := net.Listen("tcp", Loopback(address))
	if err != nil {
		return nil, err
	}
	return netutil.LimitListener(l, maxConnections), nil
}

// streams is an adapter that gives each connection to serve.
type streams struct {
	net.Listener
	serve func(stop context.Context, c net.Conn, out *sink)
}

func listenStreams(address string, serve func(context.Context, net.Conn, *sink)) (adapter, string, error) {
	l, err := listenTCP(address)
	if err != nil {
		return nil, "", err
	}
	return streams{l, serve}, "tcp://" + l.Addr().String(), nil
}

func (s streams) run(stop context.Context, out *sink) error {
	// Closing at once would reset the connections that the kernel has queued,
	// whose senders may have written and left.
	defer context.AfterFunc(stop, func() { time.AfterFunc(grace/5, func() { s.Close() }) })()
	var serving sync.WaitGroup
	defer serving.Wait()
	for {
		c, err := s.Accept()
		if err != nil {
			if !pause(stop, 100*time.Millisecond) {
				return nil
			}
			out.warn("cannot accept a connection", "error", err)
			continue
		}
		serving.Go(func() {
			defer c.Close()
			defer context.AfterFunc(stop, func() { c.SetReadDeadline(time.Now().Add(grace)) })()
			s.serve(stop, c, out)
		})
	}
}
