# Bug 43, in part: large heads, plain providers, and callers with no key

**Found by** an independent model tester of the connectors (the head), and by a model that read the manual (the rest).

**A large head.** Over HTTP/2 one of 20 KiB closed its connection with every other request, because Netty stops collecting at 1.25 times the limit. It now collects 256 KiB, and answers 431.
The test is `Http2RulesTest.aHeadOfManyFramesEndsOnlyItsRequest`.

**Payment tokens in plain text.** A founder now needs `--allow-plaintext` for an `http://` provider beyond loopback. The test is `PlainProvidersTest`.

**Floods.** These had only been reasoned, so I ran them: four Python processes against one node with TLS, for 8 s, once each. The figure is the median time of `/healthz` on another connection.

| Flood | Before | After |
|---|---|---|
| None | 3 ms | 3 ms |
| Handshakes | 168 ms | 2 ms |
| Streams that are reset at once | 6 ms | 5 ms |
| Plain requests with no key | 111 ms | 2 ms |

I had meant to limit resets, as other servers do. They were the cheapest of the three, and such a limit would have left the real cause: nothing bounded what a caller with no key may cost.
So those connections share a tenth of the loop's time, whatever they send, and handshakes have a thread of their own. The tests are `StrangersTest` and `TlsTest.aCallersHandshakeWaitsOffTheLoop`.

**A flood of new connections** stayed open for a while: a connection was charged after each read, and one read can bring over a thousand requests. `StrangersInput` now passes such input on 64 bytes
at a time, and holds the rest back during a rest. It rests only between requests, or after 16 KiB. At first it could rest after any slice, and an independent model tester found that beside 1,000 keyless pollers
an order with a key then took 5 to 20 s (`aConnectionRestsAfterEachRequestWithoutAKeyAndNotWithinOneThatHasIt`). Accepting is not slowed, as that would
let a flood shut out new callers that have keys. With four processes that opened about 800 connections a second, each with 1,100 requests,
a read with a key on a new connection took 9.7 s before, and 13 ms in the median and 39 ms at worst after. One run each. The test is `StrangersTest.aNewConnectionRestsBeforeItHasTakenMuch`.

**A key on a connection that was resting** still waited for the rest's end, as in a proxy's pool after a health check. The next request is now read all the same. One without a key waits for its answer, so the delay falls on the caller that caused it. One that offers a key is
handled at once, and a false key gets one request ahead and no more. Beside 1,000 pollers, ten orders took 0.18 to 4.18 s before, and 0.03 s at worst after. One run each. The tests are `StrangersTest.aRequestWithAKeyDoesNotWaitForWhatItsConnectionOwes` and `aFalseKeyGetsOneRequestAheadAndNoMore`.
An independent model tester of that change found that an order of 24 KB still rested at its 16th KiB. The body of a request that offers a key no longer counts, up to the limit on one body (`norDoesOneWithALargeBody`).

**Handshakes** waited in one queue, so a flood could delay a new caller by 4,096 of them, or shut it out. Addresses now take turns (`HandshakesTest`). This was reasoned, and not run on real processes. Within one address nothing tells a flood from a storefront until the
handshake is done, so `aFloodDoesNotShutOutACallerAtTheSameAddress` is expected to fail.

**A connection that was idle and deaf.** An independent model tester of the edge found that a false key's 401 left at once, and the connection then rested. nginx put other customers' orders on it, which waited up to 10 s. That answer now waits for the rest's end, as a keyless one does
(`StrangersTest.theAnswerToAFalseKeyWaitsUntilTheConnectionIsReadAgain`). Orders behind two expired tokens took 5.7 to 10.1 s before, and 0.2 s at worst after. Behind nginx, 113 of 500 took over 1 s before, and 15 after, 1.5 s at worst, with the machine at a load of 90. The cost is that a 401 can take 10 s in a flood.

**A node that stopped** left such waiting requests unanswered, waited its full 8 s for them, and so exited after 8.2 s. It now answers them at once, and waits 7 s at most (`aServerThatStopsAnswersWhatWaitsForARest`). Beside 1,000 pollers it exited in 1.1 s.
An order that is pipelined behind one of them, and not yet read, still gets only that answer's `Connection: close`, and is not made.
