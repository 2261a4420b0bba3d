# Rolling upgrades, by one cluster version

**The problem.** Releases 0.1.0 to 0.3.0 each changed the peer protocol, and refused each other. So every upgrade closed the shop, and nobody could go back.
Agreeing on a protocol for each link would not be enough. A leader writes entries that every follower stores, and any of those may lead next or be rolled back.

**The design.** A release speaks a range of cluster versions (`Releases.CURRENT`). The cluster has one, which is a setting in the directory. Writers ask `Directory.clusterVersion()`, and readers read every format.
Release 0.4.0 speaks only version 4, so no writer chooses yet. What it must do is refuse correctly, since a release can't be mended once it is out.

| Where a wrong release is caught | Why there |
|---|---|
| The folder's map, before the log is opened | Nothing on the disk has changed yet |
| A running member's answer, before the node claims its folder or a seat | An empty folder has no map. It also keeps a 0.3.0 folder from being migrated while its peers still serve |
| The handshake | The members may have started later. A greeting is not yet authenticated, so it only refuses the link, and `status` and `/readyz` say so |
| Each new map | A drained node may have been silent during the raise |
| `restore` | Each segment names the version, and the restored cluster keeps it. So `--before` leads back past a raise |

| Choice | Other option | Why not |
|---|---|---|
| An operator raises it | Raise it once all nodes speak it | The way back would close when the last node restarts, before anybody has seen the release under load |
| It is a setting | A command and a route of its own | The settings already have a route, a command, a record of actions and a push to every node |
| The leader keeps the nodes' releases in memory | A field of each seat in the map | A raise must hear from every node anyway, since a silent one may be coming back on the old release |
| One version in the map | Each group also records it in its log | The start gate already admits a replica only once it has its peers' maps, so a rolled-back node stops before it votes |
| A new cluster takes its first leader's newest version | The newest that all founders speak | While a founder stayed away it would have none, and a later upgrade would then raise it unasked |

Nodes hear of a raise at different moments. So for a moment a new leader may write the old format after the new one, which every node then reads. A feature that waits for a version must allow for that.

**The proof.** `tests/upgrade/next-release` compiles four edited classes into a copy of the build. In its new version every log entry has another encoding, so the product needs no switch for tests.
`tests/upgrade/test` rolls forward, kills and rolls back, rolls forward and raises, all under load. Then come `verify`, and a restore from the backup, which holds both formats.
The same script builds the last release from its commit, and does the same from there. A kept binary would add its libraries to the repository at each release.
Until 0.4.0 is cut, `last-commit` says `HEAD`.

| Run, at 100 orders a second on two shared cores | Result |
|---|---|
| To the made-up release, with 11 stops of a node | 15,000 of 15,000 orders accepted, and `verify` passed |
| From a build of the last commit | The same, with 9 stops |
| A control, whose writer does not wait for the raise | Fails at the second node, since an old follower halts on "a log entry of format version 100" |

## From the releases before fences

`tests/upgrade/before-fences` ran twice for each release, the second time on 570f06df, at 100 orders a second on two shared cores. `verify` passed in all twelve upgrades. The table has the second runs.

| Release | Orders at the SIGKILL: all, stuck, moving | Orders in the copy: all, decided by `recover`, lost |
|---|---|---|
| 0.1.0 | 4,535; 1,347; 56 | 3,550; 1,413; 0 |
| 0.2.0 | 4,636; 1,212; 24 | 3,550; 1,264; 0 |
| 0.3.0 | 4,138; 1,227; 79 | 3,550; 1,264; 0 |

The old release went on settling orders after each copy, but accepted none, since those could not come back. Neither a feed nor a real adapter took part.
One fault showed by hand. If only the nodes were stopped, `up` kept the old simulators, which take no fence. It now refuses to.
