package main

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	noNode     = -1
	strayShare = 0.08 // of requests, which go to any holder of the shard, or any node at all
	tokenShare = 0.1
)

const fencingToken = "Fencing-Token"

// Client is the HTTP API, with every request about an order written to the record.
type Client struct {
	routes   *Routes
	record   Record
	settings map[string]string
	walks    atomic.Int64
}

// route mostly follows the map. A stray request goes where it would, whether or not that node is up.
func (client *Client) route(customer string, failed int, stray bool) int {
	shard := client.routes.shardOf([]byte(customer))
	switch {
	case !stray:
		return client.routes.next(shard, failed)
	case rand.IntN(2) == 0:
		return client.routes.anyHolder(shard)
	default:
		return client.routes.anyNode()
	}
}

func (client *Client) usualRoute(customer string) int {
	return client.route(customer, noNode, rand.Float64() < strayShare)
}

func (client *Client) place(intent *Intent, node int, respelled bool) *Call {
	key, body := intent.key, encode(intent.body)
	if respelled {
		key = strconv.Quote(key)
		body, _ = json.MarshalIndent(intent.body, "", " ")
	}
	header := bearer(client.settings["storefront-key"])
	header["Content-Type"], header["Idempotency-Key"] = []string{"application/json"}, []string{key}
	call := &Call{kind: "place", node: node, customer: intent.customer, intent: intent.number}
	return client.one(call, "POST", "", header, body)
}

func (client *Client) read(kind, customer, order string, node int, header http.Header) {
	client.one(&Call{kind: kind, node: node, customer: customer, order: order}, "GET", "/"+order, header, nil)
}

func (client *Client) wait(seen *Order, seconds int) *Call {
	call := &Call{kind: "wait", node: client.usualRoute(seen.Customer), customer: seen.Customer, order: seen.ID,
		afterVersion: seen.Version, waitSeconds: seconds}
	path := fmt.Sprintf("/%s?after_version=%d&wait=%ds", seen.ID, seen.Version, seconds)
	return client.one(call, "GET", path, client.reader(seen.Customer), nil)
}

// walk lists up to that many pages. A try that fails counts as a page.
func (client *Client) walk(kind, customer string, limit, pages int) {
	walk, cursor := client.walks.Add(1), ""
	for range pages {
		call := &Call{kind: kind, node: client.usualRoute(customer), customer: customer, walk: walk, more: true}
		var page struct {
			Orders     []Order
			NextCursor *string `json:"next_cursor"`
		}
		path := fmt.Sprintf("?limit=%d&cursor=%s", limit, url.QueryEscape(cursor))
		answered := client.send(call, "GET", path, client.reader(customer), nil, &page)
		if answered {
			call.orders, call.more = page.Orders, page.NextCursor != nil
		}
		client.record.addCall(client.routes.shardOf([]byte(customer)), call)
		switch {
		case !call.more:
			return
		case answered:
			cursor = *page.NextCursor
		default:
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func (client *Client) one(call *Call, method, path string, header http.Header, body []byte) *Call {
	var order Order
	if client.send(call, method, path, header, body, &order) {
		call.orders = []Order{order}
	}
	client.record.addCall(client.routes.shardOf([]byte(call.customer)), call)
	return call
}

// send fills in the call's times and outcome, and says whether the answer was a success that it has decoded.
func (client *Client) send(call *Call, method, path string, header http.Header, body []byte, answer any) bool {
	link, timeout := client.routes.link(call.node), patience+time.Duration(call.waitSeconds)*time.Second
	call.start = now()
	target, deadline := "/v1/customers/"+call.customer+"/orders"+path, time.Now().Add(timeout)
	reply := link.send(method, target, header, body, timeout)
	for reply.status == http.StatusConflict && reply.header.Get(fencingToken) != "" && reply.header.Get(fencingToken) != header.Get(fencingToken) {
		if header.Get(fencingToken) == "" {
			challenged := *call
			challenged.kind, challenged.end, challenged.status, challenged.code = "challenged", now(), reply.status, "stale_token"
			client.record.addCall(client.routes.shardOf([]byte(call.customer)), &challenged)
		}
		header = header.Clone()
		header.Set(fencingToken, reply.header.Get(fencingToken))
		reply = link.send(method, target, header, body, time.Until(deadline))
	}
	call.end, call.status = now(), reply.status
	call.replayed = reply.header.Get("Idempotent-Replayed") == "true"
	var problem struct{ Code string }
	switch {
	case reply.status == 0:
	case reply.status/100 == 2 && json.Unmarshal(reply.body, answer) == nil:
		return true
	case reply.status/100 != 2 && json.Unmarshal(reply.body, &problem) == nil:
		call.code = problem.Code
	default:
		call.code = "unreadable: " + string(reply.body)
	}
	return false
}

// awaitSettled only says when to stop waiting. Whether all is settled is for the judge.
func (client *Client) awaitSettled(limit time.Duration) bool {
	for deadline, quiet := time.Now().Add(limit), 0; time.Now().Before(deadline); time.Sleep(2 * time.Second) {
		link := client.routes.link(client.routes.anyNode())
		reply := link.send("GET", "/v1/cluster", bearer(client.settings["operator-key"]), nil, patience)
		var cluster struct {
			Backlog struct {
				Moving, Stuck, Finishing int
				Unanswered               []int `json:"unanswered_shards"`
			}
		}
		if reply.status != 200 || json.Unmarshal(reply.body, &cluster) != nil {
			continue
		}
		if left := cluster.Backlog; left.Moving+left.Stuck+left.Finishing+len(left.Unanswered) > 0 {
			quiet = 0
		} else if quiet++; quiet == 2 {
			return true
		}
	}
	return false
}

func (client *Client) reader(customer string) http.Header {
	if rand.Float64() < tokenShare {
		return client.token(customer)
	}
	return bearer(client.settings["storefront-key"])
}

func (client *Client) token(customer string) http.Header {
	text := base64.RawURLEncoding.EncodeToString
	claims := fmt.Appendf(nil, `{"sub":%q,"aud":"larkspur","exp":%d}`, customer, time.Now().Unix()+600)
	signed := text([]byte(`{"alg":"HS256","typ":"JWT"}`)) + "." + text(claims)
	mac := hmac.New(sha256.New, []byte(client.settings["token-key"]))
	mac.Write([]byte(signed))
	return bearer(signed + "." + text(mac.Sum(nil)))
}

func bearer(key string) http.Header {
	return http.Header{"Authorization": {"Bearer " + key}}
}
