package main

import (
	"encoding/json"
	"hash/crc32"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"
)

type Topology struct {
	Version int
	Buckets uint32
	Nodes   []struct{ URL, State string }
	Shards  []struct {
		FirstBucket uint32 `json:"first_bucket"`
		LastBucket  uint32 `json:"last_bucket"`
		Nodes       []int
	}
}

// Routes follows GET /v1/topology, as docs/api.md says to, for the shards from first up to end.
type Routes struct {
	first, end int
	founding   Topology // only for the buckets, which never change
	header     http.Header
	mutex      sync.RWMutex
	version    int
	links      []*Link
	active     []int
	holders    map[int][]int
}

func newRoutes(settings map[string]string, part, parts int) *Routes {
	routes := &Routes{header: bearer(settings["storefront-key"]), holders: map[int][]int{}, version: -1}
	founder := &Link{url: strings.Split(settings["nodes"], ",")[0]}
	topology, answered := routes.ask(founder)
	if !answered {
		log.Fatalf("%s gave no topology", founder.url)
	}
	routes.founding = topology
	routes.first, routes.end = part*len(topology.Shards)/parts, (part+1)*len(topology.Shards)/parts
	routes.learn(topology, 0)
	go routes.follow()
	return routes
}

func (routes *Routes) follow() {
	for range time.Tick(250 * time.Millisecond) {
		node := routes.anyHolder(routes.first + rand.IntN(routes.end-routes.first))
		go func() {
			if topology, answered := routes.ask(routes.link(node)); answered {
				routes.learn(topology, node)
			}
		}()
	}
}

func (routes *Routes) ask(link *Link) (topology Topology, answered bool) {
	reply := link.send("GET", "/v1/topology", routes.header, nil, patience)
	return topology, reply.status == 200 && json.Unmarshal(reply.body, &topology) == nil
}

// Within one version of the map, a node knows who leads only for the shards that it holds.
func (routes *Routes) learn(topology Topology, from int) {
	routes.mutex.Lock()
	defer routes.mutex.Unlock()
	if topology.Version < routes.version {
		return
	}
	for shard := routes.first; shard < routes.end; shard++ {
		if nodes := topology.Shards[shard].Nodes; topology.Version > routes.version || slices.Contains(nodes, from) {
			routes.holders[shard] = nodes
		}
	}
	routes.version, routes.active = topology.Version, nil
	for id, node := range topology.Nodes {
		if id == len(routes.links) {
			routes.links = append(routes.links, &Link{url: node.URL})
		}
		if node.State == "active" {
			routes.active = append(routes.active, id)
		}
	}
}

func (routes *Routes) shardOf(customer []byte) int {
	shards, bucket := routes.founding.Shards, crc32.ChecksumIEEE(customer)%routes.founding.Buckets
	return sort.Search(len(shards), func(shard int) bool { return bucket <= shards[shard].LastBucket })
}

func (routes *Routes) link(node int) *Link {
	routes.mutex.RLock()
	defer routes.mutex.RUnlock()
	return routes.links[node]
}

// next is the first of the shard's nodes that is not silent, starting after the one that has just failed, if any.
func (routes *Routes) next(shard, failed int) int {
	routes.mutex.RLock()
	defer routes.mutex.RUnlock()
	nodes := routes.holders[shard]
	from := slices.Index(nodes, failed) + 1
	for step := range nodes {
		if node := nodes[(from+step)%len(nodes)]; !routes.links[node].silent.Load() {
			return node
		}
	}
	return nodes[from%len(nodes)]
}

func (routes *Routes) anyHolder(shard int) int {
	routes.mutex.RLock()
	defer routes.mutex.RUnlock()
	return pick(routes.holders[shard])
}

func (routes *Routes) anyNode() int {
	routes.mutex.RLock()
	defer routes.mutex.RUnlock()
	return pick(routes.active)
}

func pick(nodes []int) int {
	return nodes[rand.IntN(len(nodes))]
}
