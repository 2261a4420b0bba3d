package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"
)

// The lines written here are the facts of outside/record.py, with their fields in its order.
const format = 2

// Fields are in alphabetical order, so that a digest comes out as the judge's does.
type Line struct {
	Quantity  int    `json:"quantity"`
	Sku       string `json:"sku"`
	UnitPrice int    `json:"unit_price"`
}

type Body struct {
	Lines        []Line            `json:"lines"`
	Currency     string            `json:"currency"`
	PaymentToken string            `json:"payment_token"`
	ShipTo       map[string]string `json:"ship_to"`
}

type Intent struct {
	number        int
	customer, key string
	body          Body
}

type Order struct {
	ID, Customer, Status, Step, Hold, Charge string
	Version, Replays, Attempt, Total         int
	Reason                                   *string
	NextAttemptAt                            *string `json:"next_attempt_at"`
	TrackingNumber                           *string `json:"tracking_number"`
	AcceptedAt                               string  `json:"accepted_at"`
	Body
}

func (order *Order) final() bool {
	return order.Status == "confirmed" || order.Status == "rejected" || order.Status == "cancelled"
}

func (order *Order) view() []any {
	number, _, _ := strings.Cut(order.ShipTo["line1"], " ")
	intent, err := strconv.Atoi(number)
	if err != nil {
		intent = -1
	}
	digest := crc32.ChecksumIEEE(bytes.TrimSpace(encode([]any{order.Lines, order.Currency, order.ShipTo})))
	return []any{order.ID, order.Customer, order.Version, order.Status, order.Step, order.Replays, order.Attempt,
		order.NextAttemptAt, order.Reason, order.Hold, order.Charge, order.TrackingNumber, order.Total,
		order.AcceptedAt, intent, digest}
}

// Call leaves code, order, intent and walk nil if it has none.
type Call struct {
	kind, customer            string
	node, status              int
	start, end                float64
	orders                    []Order
	code, order, intent, walk any
	replayed, more            bool
	afterVersion, waitSeconds int
}

var began = time.Now()

// now is the wall clock as it was at the start, plus a time that can't be stepped.
func now() float64 {
	return float64(began.UnixMicro()+time.Since(began).Microseconds()) / 1e6
}

// Files is one file in each shard's folder.
type Files map[int]*shardFile

type shardFile struct {
	mutex  sync.Mutex
	file   *os.File
	writer *bufio.Writer
}

func createFiles(dir, name string, routes *Routes) Files {
	files := Files{}
	for shard := routes.first; shard < routes.end; shard++ {
		folder := filepath.Join(dir, fmt.Sprintf("shard-%d", shard))
		must(os.MkdirAll(folder, 0o700))
		file, err := os.Create(filepath.Join(folder, name))
		must(err)
		files[shard] = &shardFile{file: file, writer: bufio.NewWriterSize(file, 1<<18)}
	}
	return files
}

func (files Files) write(shard int, line []byte) {
	files[shard].mutex.Lock()
	defer files[shard].mutex.Unlock()
	_, err := files[shard].writer.Write(line)
	must(err)
}

func (files Files) close() {
	for _, each := range files {
		must(each.writer.Flush())
		must(each.file.Close())
	}
}

type Record struct{ Files }

func newRecord(dir string, routes *Routes) Record {
	record := Record{createFiles(dir, "record.jsonl", routes)}
	for shard := range record.Files {
		record.add(shard, "Format", format)
	}
	return record
}

func (record Record) add(shard int, fact ...any) {
	record.write(shard, encode(fact))
}

func (record Record) addCall(shard int, call *Call) {
	views := make([][]any, len(call.orders))
	for index := range call.orders {
		views[index] = call.orders[index].view()
	}
	record.add(shard, "Call", call.kind, call.node, call.start, call.end, call.status, call.code, call.customer, views,
		call.order, call.intent, call.replayed, call.walk, call.more, call.afterVersion, call.waitSeconds)
}

func encode(value any) []byte {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	must(encoder.Encode(value))
	return text.Bytes()
}
