# Following the manual about a webhook stopped a node from starting

**Found by** a model tester, in release 0.6.0.

**How it showed.** With a webhook, `status` said that the nodes had started with another `--feed`. The manual said to put the setting into `node.properties`, and a node with a URL there refuses to start.

**Cause.** The option takes only Kafka's brokers, so no node could agree with a webhook. The manual also said that every setting has an option.

**Fix.** `status` does not name `--feed` while the cluster has a webhook, and the manual names the settings that have no option.

**Tests.** `FeedTest.noNodeIsSaidToDifferFromAWebhookSinceNoOptionCanNameOne`.

**Cost.** None.
