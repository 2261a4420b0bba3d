# The size of a build

A build of 0.3.0 was 181 MiB, and the adapter added about 30. RocksDB, which now only converts the folders of release 0.1.0 and of old simulators, took 119 of them: a jar of 88 with libraries for
15 platforms, and 31 for two of those libraries, unpacked.

| Change | MiB saved | Outcome |
|---|---|---|
| Keep RocksDB only for Linux with glibc and for macOS, each on x86-64 and ARM | 67 | Done. Those are the platforms that the manual names |
| Leave its libraries packed until a folder needs converting | 31 | Done |
| Let the adapter use the nodes' jars | About 10 | Done. A node still has none of the adapter's on its class path |
| Leave out Prometheus's binary format, which nodes never serve | 2 | Done in 0.6.0, which made room for OpenTelemetry and the staff's tokens |
| Make the conversion a separate download | 20 more | An upgrade would need another step, and an old backup might outlive the tool |
| Read RocksDB's files with our own code | 20 more | A second reader of manifests, range deletes and merge operands, for data that can't be replaced |
| Remove unused classes from Stripe's jar | Under 18 more | Gson finds classes by reflection, so a mistake would show only on a rare answer |

The build is now 108 MiB. `BuildIT` holds it under 110.

The libraries had been unpacked because RocksDB otherwise unpacks itself into /tmp, which may be full or `noexec`, and where each killed process leaves a copy. The conversion now unpacks it into the
folder that it is converting, and it is deleted with the old files. The price is that this folder must not be mounted `noexec`. If it is, the node stops with its old files untouched, and says to unzip the jar into `lib/native`.

A cluster of release 0.1.0 with 3,000 orders was started with this build and no usable temporary folder. It converted its 15 stores and both simulators, left no library behind, and passed `verify`.
Only Linux on x86-64 was run.
