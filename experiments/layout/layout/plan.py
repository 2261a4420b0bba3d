"""What gets which name, and what goes where. All else is discovered."""

# By the first part of the package after `larkspur.`, as it is before PACKAGES are renamed.
CLASSES = {
    "replication": {
        "Reign": "LeaderTerm",
        "Handicap": "LeaderPenalty",
        "Uptake": "LeadershipPacer",
        "Pulse": "RaftClock",
        "Reshaping": "MembershipChange",
        "Roster": "MembershipLog",
    },
    "directory": {
        "Atlas": "ClusterMap",
        "Berth": "GroupPlacement",
        "Berths": "GroupPlacements",
        "Seat": "NodeRecord",
        "Keeper": "DirectoryLeader",
        "Courier": "HeartbeatSender",
        "Petitions": "CommandClient",
        "Resident": "LocalNode",
        "Ledger": "MapRows",
        "Mark": "FolderFlag",
    },
    "rules": {"Answerer": "RequestHandler"},
    "saga": {
        "Surroundings": "NodeContext",
        "Outlet": "ProviderBinding",
        "Drill": "FaultHook",
        "Silence": "OutageDetector",
        "Roster": "ServiceRoster",
    },
    "node": {
        "Applicant": "JoinProcedure",
        "Reception": "JoinEndpoint",
        "Welcome": "JoinResponse",
        "Extras": "WarmUpTraffic",
        "Strain": "LoadSignals",
        "Admission": "JoinState",
    },
    "archive": {
        "Vault": "ObjectStore",
        "FolderVault": "FolderObjectStore",
        "S3Vault": "S3ObjectStore",
        "Shelf": "ShardFiles",
        "Errands": "ArchiveWorker",
        "Witnesses": "PeerReadCheck",
        "Restorer": "ArchiveRecall",
    },
    "intake": {
        "Chore": "ArchiveRequest",
        "ChoreResult": "ArchiveResult",
        "Chores": "ArchiveRequests",
        "Shelves": "ArchiveCatalog",
        "LateNews": "ArchivedOrderEvents",
        "Interventions": "OperatorCommands",
    },
    "cli": {"Havoc": "FaultInjector", "Blow": "ScheduledFault", "Cables": "LinkProxy"},
    "simulators": {"Desk": "CallHandler"},
    "simulation": {"Storm": "FaultSchedule", "Vaults": "ObjectStores"},
}

PACKAGES = {"saga": "engine", "rules": "spi"}

# Each module's folder, with the old folders that it takes in, and the description of a module that merges several.
MODULES = {
    "runtime/core": (
        ["platform", "rules"],
        "The loop, network and disk as interfaces, and what a service implements",
    ),
    "runtime/certs": (["certs"], None),
    "runtime/transport": (["transport"], None),
    "runtime/replication": (["storage", "replication"], "The shared log, the rows, and stores replicated by Raft"),
    "runtime/testkit": (["testkit"], None),
    "runtime/engine": (
        ["saga", "directory"],
        "Runs services on a cluster: transactions, messages, provider calls and placement",
    ),
    "orders": (["events", "services/*"], "The four services of an order, and the events that they exchange"),
    "server": (
        ["api", "providers", "archive", "feed", "pages", "node"],
        "One node: its HTTP API, provider clients, archive, feed, pages and wiring",
    ),
    "client": (["client"], None),
    "tools": (["simulators", "load", "verify"], "The providers' simulators, the load and the checker of its histories"),
    "cli": (["cli", "shop"], "The larkspur command, the demo shop, and the tests of the whole"),
    "tests/simulation": (["simulation"], None),
    "examples/loyalty": (["examples/loyalty"], None),
}

# Folders that are no module of the build.
FOLDERS = {"checks": "tests", "models": "tests/models"}

# The journal's index, by the names of the entries' files. An entry that is not named here is listed last.
TOPICS = {
    "The design, and its alternatives": """baseline existing-project comparison the-family replicated-stores shared-groups
        what-we-rely-on""",
    "Orders and providers": """hold-and-capture closing-keys keeping-keys dated-keys spelling-a-key lending-a-token
        replay-and-cancel waiting-without-writes gate provider-connections overload feed archive finished-orders""",
    "Restarts and restores": """start-gate fences fence-protocol recovery notes no-commit-mark reconciling refusing-to-start
        two-processes settings-in-the-directory cold-nodes""",
    "Replication and storage": """microraft driving-microraft shared-log ticks pipelined-appends bounding-entries snapshots
        compaction rows-in-memory uncached-reads directory failover""",
    "The network, the API and the pages": """peer-links tls http2-rules http2-streams request-path memory-budget client pages
        saying-only-what-is-known views-of-a-fleet oldest-pending-order generated-clients running-it""",
    "The cost of an order": """floor cost-of-an-order slots request-cost fewer-packets polling jvm-on-one-core
        what-the-collector-copies ready-for-a-sale""",
    "Measured runs": "sale-runs sale-on-slots runs-on-slots outage-runs replay-runs sizes",
    "Testing": """simulation simulating-moves membership-model known-failures chaos outside-check simulators simulator-regions
        judging-a-recovery checkers-after-recovery
        load-measures-itself load-in-parts checking-a-sale verifying-in-parts clocks following-the-manual changed-tests ci""",
}
