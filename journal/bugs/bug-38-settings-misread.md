# Bug 38: settings that were misread, and clusters that `up` could not start

**Found by** two independent model testers, one of the operator's tools and one who followed the manual. `LARKSPUR_SERVICE_NODES` was in our own notes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `up` gave up after 180 s on a cluster whose operator key is a list | It sent the whole list as the key | It sends the first. If a running node refuses that, it says so at once | `UpSettingsIT.aKeyIsReplacedThroughAListInClusterJson` |
| No `up` worked after an interrupted growth, or a restore from before a shrink | It started only what cluster.json listed, and the shards waited for the other node | It also starts any node of its folder on which the map has replicas | `UpSettingsIT.aNodeThatHoldsReplicasIsStartedThoughClusterJsonLacksIt` |
| `up` ignored `LARKSPUR_SERVICE_NODES` | It had no such option, and clears its nodes' variables | It has `--service-nodes` and `--call-timeout`, and names any other option of a node that was set and not used | `UpSettingsIT.aNodesVariableIsUsedOrNamed` |
| A `LARKSPUR_URL` set for `status` made a joining node take node 0's place | `--url` is "any node" to one command and "myself" to another | A node refuses a variable that differs from its file, and a URL at which a node already answers. The manual no longer exports it | `NodeOptionsTest.aUrlThatWasSetForStatusIsNotTakenForTheNodesOwn`, `UpSettingsIT.aNodeCantJoinUnderTheUrlOfOneThatRuns` |
| `up` and `chaos` failed on a shared file's `nodes=` | A count to them, and URLs to a node | Each skips the other kind | `NodeOptionsTest.aCountOfNodesAndAListOfThemEachReachOnlyTheirCommands` |
| `data-dir=data\node0`, `~/x` or `$HOME/x` made a folder of an odd name, and `data\` swallowed the next line | Java's properties format, and no shell | A single backslash is refused with its line. So is such a path, unless it exists | `NodeOptionsTest.aMistakeIsRefusedByName`, `aBackslashAtTheEndOfAPathSwallowsNoOption` |
| An empty or misspelt log level meant DEBUG | Logback's default for a name that it doesn't know | Empty is absent, and an unknown one is refused | `NodeEnvironmentIT.anEmptyLogLevelIsTheDefaultOne`, `anUnknownLogLevelIsRefused` |
| A node's `command` took another cluster's key from the shell | A variable beats `--config` | The command has `--ignore-variables` | `NodeEnvironmentIT.aNodesCommandTakesNoOptionFromAVariable` |
| New TLS with a new secret locked joiners out | A joiner knew its number only from a file that the old secret sealed | It also reads the number from `layout` | `UpSettingsIT.aNodeThatJoinedKeepsItsNumberUnderANewSecretAndUrl` |
| A wrong `--shards` or secret restarted for ever | Exit code 1 | Exit code 2 | `NodeEnvironmentIT.aNodeWithAWrongOptionForItsFolderStaysStopped` |

**Choices.** `~` is not expanded. A node that has been running in a folder named `~` would have started on an empty one. For the same reason an
odd name that exists is taken. Where the variable and the file give two URLs, neither wins: a container may well set the variable on purpose.
`up` can't refuse a node's options that it doesn't use, since one file or shell may serve several commands.

**Cost.** A config file with a single backslash in a value no longer starts a node. `up` can't grow or shrink a cluster that has `--service-nodes`.

**Also fixed.** `up` and `certs` renamed their files into place without syncing the folder, so a loss of power could take a cluster's only copy of its
keys (`DurableFilesTest`). That was found by reading; no power was cut.
