// Recorder shops at a fleet's peak for one range of shards, and writes down every request and answer for the judge.
// When the cluster has settled it lists each of its customers' orders, and fetches their lines of both ledgers.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"runtime/debug"
	"strings"
	"time"
)

const settlingLimit = 150 * time.Second

func main() {
	config := flag.String("config", "", "the nodes' properties file")
	dir := flag.String("dir", "", "a new folder, which gets a folder for each shard")
	part := flag.Int("part", 0, "which range of shards, from 0")
	parts := flag.Int("parts", 1, "how many recorders share the sale")
	rate := flag.Float64("rate", 25000, "orders a second, of all parts together")
	duration := flag.Duration("duration", 370*time.Second, "how long to shop")
	customers := flag.Int("customers", 2_000_000, "customers, of all parts together")
	seed := flag.Uint64("seed", 1, "picks the orders")
	flag.Parse()
	if *config == "" || *dir == "" || *part < 0 || *part >= *parts {
		log.Fatal("give --config, --dir, and a --part under --parts")
	}
	debug.SetGCPercent(400)

	settings := readProperties(*config)
	routes := newRoutes(settings, *part, *parts)
	must(os.Mkdir(*dir, 0o700))
	record := newRecord(*dir, routes)
	client := &Client{routes: routes, record: record, settings: settings}
	shoppers := newShoppers(client, *customers, *seed, *part, *parts)

	late := shoppers.arrive(*rate, *duration)
	story := fmt.Sprintf("recorder %d ran %.2f s late, so give it more CPU", *part, late.Seconds())
	record.add(routes.first, "Probe", "C1", late < time.Second, story)
	log.Printf("shopped, at most %v late", late)
	log.Printf("settled: %v", client.awaitSettled(settlingLimit))
	shoppers.audit()
	record.close()
	log.Print("audited")
	saveLedgers(*dir, routes, settings)
	log.Print("done")
}

func readProperties(path string) map[string]string {
	text, err := os.ReadFile(path)
	must(err)
	settings := map[string]string{}
	for line := range strings.Lines(string(text)) {
		if name, value, found := strings.Cut(strings.TrimSpace(line), "="); found {
			settings[name] = value
		}
	}
	for _, name := range []string{"nodes", "payment-url", "warehouse-url", "storefront-key", "operator-key", "token-key"} {
		if settings[name] == "" {
			log.Fatalf("%s lacks %s", path, name)
		}
	}
	return settings
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
