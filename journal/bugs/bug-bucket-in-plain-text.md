# Orders went to a bucket in plain text, unasked

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** A node with TLS was given an `--archive-endpoint` without a scheme. It sent customers' names and addresses there over plain HTTP, with no warning.

**Cause.** A missing scheme means `http://`, and only providers' URLs were checked for that.

**Fix.** A node checks the endpoint in the same way. `init` does not, as it only lists names.

**Test.** `PlainProvidersTest.aBucketInPlainTextBeyondLoopbackMustBeAskedFor`.

**Cost.** Such a bucket needs `--allow-plaintext` after the upgrade.
