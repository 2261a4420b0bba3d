package main

import (
	"bytes"
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	burst      = 4 * time.Millisecond // a packet costs a small node far more than a request does
	redialWait = 200 * time.Millisecond
	patience   = 3 * time.Second
)

// Reply has the status 0 if no whole answer came in time.
type Reply struct {
	status int
	header http.Header
	body   []byte
}

// Link is one HTTP/2 connection to a node. It never repeats a request, so the record holds all that was sent.
type Link struct {
	url     string
	silent  atomic.Bool // from a request that it left unanswered until it answers a probe
	mutex   sync.Mutex
	conn    *http.ClientConn
	dialled time.Time
}

var transport = func() *http.Transport {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Transport{Protocols: protocols, DisableCompression: true, DialContext: dialInBursts}
}()

func (link *Link) send(method, path string, header http.Header, body []byte, timeout time.Duration) Reply {
	reply, err := link.exchange(method, path, header, body, timeout)
	if err != nil && link.silent.CompareAndSwap(false, true) {
		log.Printf("%s is silent: %v", link.url, err)
		go link.awaitReturn()
	}
	return reply
}

func (link *Link) exchange(method, path string, header http.Header, body []byte, timeout time.Duration) (Reply, error) {
	conn := link.connection()
	if conn == nil {
		return Reply{}, net.ErrClosed
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, link.url+path, bytes.NewReader(body))
	must(err)
	request.Header = header
	response, err := conn.RoundTrip(request)
	if err != nil {
		return Reply{}, err
	}
	defer response.Body.Close()
	answer := bytes.NewBuffer(make([]byte, 0, max(response.ContentLength, 0)+bytes.MinRead))
	if _, err := io.Copy(answer, response.Body); err != nil {
		return Reply{}, err
	}
	return Reply{response.StatusCode, response.Header, answer.Bytes()}, nil
}

func (link *Link) awaitReturn() {
	for link.silent.Load() {
		time.Sleep(redialWait)
		_, err := link.exchange("GET", "/healthz", http.Header{}, nil, patience)
		if err != nil {
			link.hangUp()
		}
		link.silent.Store(err != nil)
	}
}

func (link *Link) hangUp() {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if link.conn != nil {
		link.conn.Close()
		link.conn = nil
	}
}

func (link *Link) connection() *http.ClientConn {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	spent := link.conn == nil || link.conn.Err() != nil
	if spent && time.Since(link.dialled) > redialWait {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		link.conn, _ = transport.NewClientConn(ctx, "http", strings.TrimPrefix(link.url, "http://"))
		link.dialled = time.Now()
	}
	return link.conn
}

// burstConn holds what is written for a moment, so that requests share packets.
type burstConn struct {
	net.Conn
	writing sync.Mutex
	holding sync.Mutex
	held    []byte
}

func dialInBursts(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &burstConn{Conn: conn}, nil
}

func (conn *burstConn) Write(data []byte) (int, error) {
	conn.holding.Lock()
	defer conn.holding.Unlock()
	if conn.held == nil {
		time.AfterFunc(burst, conn.flush)
	}
	conn.held = append(conn.held, data...)
	return len(data), nil
}

func (conn *burstConn) flush() {
	conn.writing.Lock()
	defer conn.writing.Unlock()
	conn.holding.Lock()
	data := conn.held
	conn.held = nil
	conn.holding.Unlock()
	if _, err := conn.Conn.Write(data); err != nil {
		conn.Close()
	}
}
