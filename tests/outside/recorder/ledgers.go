package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log"
	"net/http"
	"strings"
	"sync"
)

// saveLedgers files each line under its customer's shard, as the simulator sent it.
func saveLedgers(dir string, routes *Routes, settings map[string]string) {
	shards := routes.founding.Shards
	first, end := shards[routes.first].FirstBucket, shards[routes.end-1].LastBucket+1
	var fetches sync.WaitGroup
	for _, provider := range []string{"payment", "warehouse"} {
		files := createFiles(dir, provider+".jsonl", routes)
		defer files.close()
		regions := strings.Split(settings[provider+"-url"], ",")
		regionOf := func(bucket uint32) uint32 { return bucket * uint32(len(regions)) / routes.founding.Buckets }
		for _, region := range regions[regionOf(first) : regionOf(end-1)+1] {
			url := fmt.Sprintf("%s/sim/own/ledger?first_bucket=%d&end_bucket=%d", region, first, end)
			fetches.Go(func() { saveLedger(url, files, routes) })
		}
	}
	fetches.Wait()
}

func saveLedger(url string, files Files, routes *Routes) {
	response, err := http.Get(url)
	must(err)
	defer response.Body.Close()
	if response.StatusCode != 200 {
		log.Fatalf("%s answered %s", url, response.Status)
	}
	lines := bufio.NewReaderSize(response.Body, 1<<20)
	for {
		line, err := lines.ReadSlice('\n')
		if err == io.EOF && len(line) == 0 {
			return
		}
		must(err)
		_, rest, _ := bytes.Cut(line, []byte(`"customer":"`))
		customer, _, found := bytes.Cut(rest, []byte(`"`))
		if !found || files[routes.shardOf(customer)] == nil {
			log.Fatalf("%s gave a line for none of this part's customers: %s", url, line)
		}
		files.write(routes.shardOf(customer), line)
	}
}
