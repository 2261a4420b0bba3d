package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	skew     = 0.6 // Zipf's exponent; of two million customers the first hundred place 1.7% of the orders
	ramp     = 25 * time.Second
	linger   = 30 * time.Second // how long after ordering a shopper may look or send again
	auditors = 600
)

var names = []string{"Ada Lovelace", "Zoë O'Neill", "山田 太郎", `Bob "Bobby" \ Tables`, "Ærø 🫖"}

// Shoppers is open-loop load from impatient customers, who send twice, change their minds and keep looking.
type Shoppers struct {
	client      *Client
	seed        uint64
	part, parts int
	customers   []string
	popularity  []float64 // the running sum of their shares of the whole sale
	shopped     []bool
	closed      chan struct{}
	busy        sync.WaitGroup
}

func newShoppers(client *Client, customers int, seed uint64, part, parts int) *Shoppers {
	shoppers := &Shoppers{client: client, seed: seed, part: part, parts: parts, closed: make(chan struct{})}
	var ours, all float64
	for rank := range customers {
		customer, weight := fmt.Sprint("c", rank), math.Pow(float64(rank+1), -skew)
		all += weight
		if shard := client.routes.shardOf([]byte(customer)); client.routes.first <= shard && shard < client.routes.end {
			ours += weight
			shoppers.customers, shoppers.popularity = append(shoppers.customers, customer), append(shoppers.popularity, ours)
		}
	}
	for index := range shoppers.popularity {
		shoppers.popularity[index] /= all
	}
	shoppers.shopped = make([]bool, len(shoppers.customers))
	return shoppers
}

// arrive returns when every shopper has left, with how late the latest one was let in.
func (shoppers *Shoppers) arrive(rate float64, duration time.Duration) (mostLate time.Duration) {
	share := shoppers.popularity[len(shoppers.popularity)-1]
	opened, due := time.Now(), time.Duration(0)
	for count := 0; due < duration; count++ {
		if early := due - time.Since(opened); early > 0 {
			time.Sleep(max(early, burst/2))
		}
		late := time.Since(opened) - due
		mostLate = max(mostLate, late)
		if late > time.Second {
			due += late // a starved client offers less, rather than falling ever further behind
		}
		number := count*shoppers.parts + shoppers.part
		dice := rand.New(rand.NewPCG(shoppers.seed, uint64(number)))
		who := sort.SearchFloat64s(shoppers.popularity, dice.Float64()*share)
		// Many customers share each "basket" key, and none may be given another's order.
		key := fmt.Sprint("basket-", count%7)
		if shoppers.shopped[who] {
			key = fmt.Sprintf("key-%x", dice.Uint64())
		}
		shoppers.shopped[who] = true
		shoppers.busy.Go(func() { shoppers.shop(dice, number, shoppers.customers[who], key) })
		due += time.Duration(float64(time.Second) / (rate * share * min(1, 0.05+due.Seconds()/ramp.Seconds())))
	}
	close(shoppers.closed)
	shoppers.busy.Wait()
	return mostLate
}

func (shoppers *Shoppers) shop(dice *rand.Rand, number int, customer, key string) {
	intent := shoppers.intent(dice, 2*number, customer, key)
	alsoPlace := func(intent *Intent, delay time.Duration, respelled bool) {
		shoppers.busy.Go(func() {
			shoppers.pause(delay)
			shoppers.place(intent, respelled, 6)
		})
	}
	if dice.Float64() < 0.04 {
		alsoPlace(intent, 0, true)
	}
	if dice.Float64() < 0.03 {
		alsoPlace(shoppers.intent(dice, 2*number+1, customer, key), time.Duration(dice.IntN(2))*later(dice), false)
	}
	if dice.Float64() < 0.04 {
		alsoPlace(intent, later(dice), false)
	}
	tries := 6
	if dice.Float64() < 0.1 {
		tries = 1
	}
	if order := shoppers.place(intent, false, tries); order != nil {
		shoppers.look(dice, order)
	}
}

// A respelled request is a double click, and goes through another node than its twin.
func (shoppers *Shoppers) place(intent *Intent, respelled bool, tries int) *Order {
	client := shoppers.client
	node := client.route(intent.customer, noNode, respelled || rand.Float64() < strayShare/4)
	for attempt := range tries {
		call := client.place(intent, node, respelled)
		switch {
		case call.orders != nil:
			return &call.orders[0]
		case call.code == "overloaded":
			shoppers.pause(time.Second + rand.N(2*time.Second)) // as its Retry-After asks
			node = noNode
		case call.code == nil || call.code == "unavailable":
			shoppers.pause(100 * time.Millisecond << attempt)
		default:
			return nil
		}
		node = client.route(intent.customer, node, false)
	}
	return nil
}

func (shoppers *Shoppers) look(dice *rand.Rand, order *Order) {
	client, customer, id := shoppers.client, order.Customer, order.ID
	switch habit := dice.Float64(); {
	case habit < 0.15:
		client.walk("list", customer, 3, 1)
	case habit < 0.17:
		client.walk("list", customer, oneOf(dice, 1, 2, 7), 6)
	case habit < 0.18:
		client.read("forbidden", customer, id, client.usualRoute(customer), client.token(customer+"0"))
	case habit < 0.26:
		shoppers.follow(order)
	default:
		client.read("read", customer, id, client.usualRoute(customer), client.reader(customer))
	}
	for range 2 {
		if dice.Float64() < 0.4 && shoppers.pause(later(dice)) {
			client.read("read", customer, id, client.usualRoute(customer), client.reader(customer))
		}
	}
}

// follow reads each change again at once, often through another node, which is when a stale answer would show.
func (shoppers *Shoppers) follow(order *Order) {
	client, customer := shoppers.client, order.Customer
	for turn := 0; turn < 8 && !order.final() && shoppers.pause(0); turn++ {
		if call := client.wait(order, 2); call.orders != nil {
			order = &call.orders[0]
			client.read("read", customer, order.ID, client.route(customer, noNode, rand.IntN(4) == 0), client.reader(customer))
		}
	}
}

// pause is cut short when the shop closes, and says whether it is still open.
func (shoppers *Shoppers) pause(length time.Duration) bool {
	if length > 0 {
		select {
		case <-shoppers.closed:
		case <-time.After(length):
		}
	}
	select {
	case <-shoppers.closed:
		return false
	default:
		return true
	}
}

func (shoppers *Shoppers) intent(dice *rand.Rand, number int, customer, key string) *Intent {
	var skus []string
	for range oneOf(dice, 1, 1, 1, 2, 2, 2, 3, 8) {
		if sku := fmt.Sprint("SKU-", dice.IntN(100_000)); !slices.Contains(skus, sku) {
			skus = append(skus, sku)
		}
	}
	if dice.Float64() < 0.15 {
		skus = append(skus, fmt.Sprint("SCARCE-", dice.IntN(4)))
	}
	body := Body{Currency: oneOf(dice, "USD", "EUR", "JPY"), PaymentToken: fmt.Sprint("tok_ok_", number)}
	for _, sku := range skus {
		body.Lines = append(body.Lines, Line{1 + dice.IntN(3), sku, 1 + dice.IntN(9999)})
	}
	if dice.Float64() < 0.08 {
		body.PaymentToken = fmt.Sprint("tok_decline_", number)
	}
	body.ShipTo = map[string]string{"name": oneOf(dice, names...), "line1": fmt.Sprint(number, " High Street"),
		"city": "Springfield", "postal_code": "12345", "country": "US"}
	if dice.Float64() < 0.02 {
		body.ShipTo["postal_code"] = "00000"
	}
	shoppers.client.record.add(shoppers.client.routes.shardOf([]byte(customer)), "Intent", number, customer, key, body)
	return &Intent{number, customer, key, body}
}

func (shoppers *Shoppers) audit() {
	customers := make(chan string)
	for range auditors {
		shoppers.busy.Go(func() {
			for customer := range customers {
				shoppers.client.walk("audit", customer, 100, 1000)
			}
		})
	}
	for index, customer := range shoppers.customers {
		if shoppers.shopped[index] {
			customers <- customer
		}
	}
	close(customers)
	shoppers.busy.Wait()
}

// later is mostly within the seconds in which an order changes.
func later(dice *rand.Rand) time.Duration {
	return time.Duration(math.Pow(dice.Float64(), 3) * float64(linger))
}

func oneOf[T any](dice *rand.Rand, choices ...T) T {
	return choices[dice.IntN(len(choices))]
}
