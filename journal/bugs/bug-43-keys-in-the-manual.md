# Bug 43: the manual's own steps leaked keys

**Found by** an independent model tester who put Larkspur into service from its manual alone.

**How it showed.** "Replacing a key" appended `,NEW` to a line with `sed`. On `storefront-key="OLD"` the node then took `"OLD"` with its quotes
for a key, and refused `OLD`. On a file with CRLF it exited, and its message quoted the new key as an unknown option. On `storefront-key = OLD`
the `sed` did nothing, and said nothing. Step 2 of the deployment wrote the CA's key into `certs/`, which in a checkout is a tracked Maven module.

**Cause.** The reader took files in many spellings, and the manual's command knew one. Quotes were stripped around the whole value before the
list was split. An unknown name was always quoted, and a key on a line of its own reads as a name.

**Fix.**
- `ConfigFile` strips quotes from each item of a list, and joins what was appended after a CR. A message gives the line's number, and quotes a
  name only if it is made of words and has a value.
- `Keys` refuses a key that begins or ends with a quote or bracket, or has a semicolon. Those are lists that would be read as one key.
- The manual says to edit the line, and gives a check that each node takes the new key before a caller gets it. No key is on a command line now.
- Step 2 writes to `~/larkspur-secrets`, and won't overwrite its settings. `.gitignore` names the files with secrets.
- The simulators, whose controls need no key, listen on the private address and not on all.

**The same mistake elsewhere.** Picocli quotes what it can't place. `--operator-key OLD, NEW`, a misspelt `--operator-kye=KEY`, an empty `--id $ID`
before `--cluster-secret=…` and a malformed URL with a password all put the secret in the service's log. `UsageErrors` leaves those out.

**Tests.** `NodeOptionsTest`: `aKeyThatIsAddedToTheFileLeavesTheOldOneValid`, `keysThatCantBeToldApartAreRefusedAndNotShown` and
`aMistakeAmongTheFlagsShowsNoSecret`. `DeployGuideIT` runs step 2 as it is printed. All failed before the fix.

**Cost.** A key that really has a semicolon, or a quote or bracket at an end, must be replaced before the upgrade.

**Considered and dropped.** A `sed` that knows every spelling would still have put both keys on a command line. A `.gitignore` written by `certs`
would hide sources if `--out` named a source folder, which was this very case.

**Left, as features.** Nodes show a provider no credentials, `/metrics` and the simulators' controls need no key, and the cluster's secret
can't be replaced in service. docs/security.md says so.
