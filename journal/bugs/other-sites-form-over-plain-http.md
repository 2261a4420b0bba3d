# B20: another site's page erased a customer in a signed-in person's name

**Found by** a model tester, in Chromium.

**How it showed.** Behind a signing-in proxy on plain HTTP, an empty form on a sibling host posted to `/erase`. The proxy added the person's token, and the node answered 202.

**Cause.** The guard went by `Sec-Fetch-Site` alone, and let a request without it pass. Browsers send that header only to HTTPS and to localhost.

**Fix.** A change with a staff token that has `Origin` and no `Sec-Fetch-Site` must have `Content-Type: application/json`. A browser sends that to another origin only after a preflight, and no node's preflight allows cookies. The console now sends that type with every change, also without a body.

The report proposed comparing `Origin` with `Host`. That would have shut the console out behind nginx, which replaces `Host` by default.

**Test.** `StaffTest.anotherSitesFormChangesNothingOverPlainHttp`.

**Cost.** A page of the user's own, on plain HTTP, must send that type. The 403 says so. Programs send no `Origin`, and are not affected.
