# Bug 43: part of a Kafka password reached the log and `/v1/cluster`

**Found by** an independent model tester of the clients and connectors.

**How it showed.** With a quote or a space in the password of `sasl.jaas.config`, `feed_trouble` read "Value not specified for key '…' in JAAS config", with the rest of the password between the quotes.

**Cause.** The line was first parsed at the first send, and the feed passes on Kafka's words for a failure.

**Fix.** A node parses the line as it starts, and refuses it in words of its own. Looking for the same mistake found a second: a password or a PEM key that runs over a line's end
without a backslash is read as the name of a setting, and the refusal of unknown names quoted it. Only a name that is shaped like a setting's is quoted now.

**Test.** `FeedOptionsTest.refusesABrokenSecretWithoutQuotingIt`.

**Cost.** A node with such a line no longer starts, where it used to start and send no events.
