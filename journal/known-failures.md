# Other systems' failures, as tests

Fifteen failures that systems of this kind have reported, and what here would show each. The reports were collected for the design, and not read again. Tests without
a class are in the simulation's `KnownFailuresTest`, and end like every simulated run: all promises are judged against the ledgers.

| Failure | Here |
|---|---|
| Readers skip an event, because a lower sequence number commits after a higher ([Eventuous](https://github.com/Eventuous/eventuous/issues/222), [NEventStore](https://github.com/NEventStore/NEventStore/issues/425)) | One writer numbers the batches, in the entry that commits them. `SagaTest.everyEventIsTakenOnceAndInOrderWhateverFails` |
| A recreated replication slot loses waiting events ([Debezium](https://github.com/debezium/debezium/pull/3970)) | `eventsForAStageThatIsDownOutlastTheDiskOfTheirSendersLeader` |
| Cleaning up dedup records deadlocks or takes ages ([NServiceBus](https://github.com/Particular/NServiceBus.Persistence.Sql/issues/778), [Wolverine](https://github.com/JasperFx/wolverine/issues/3116)) | `GrowthTest`, and `anOrderThatWasStuckForSeveralKeyWindowsKeepsItsKeyAndIsChargedOnce` |
| The dedup mark advances before the write ([Pulsar](https://github.com/apache/pulsar/issues/5218)) | They are one entry. `SagaTest.anOutboxKeepsWhatItsSubscriberHasNotCommittedAndRepeatsOnlyAWindow` cuts the receiver's power in mid-stream |
| A source's sequence numbers restart ([IOx](https://github.com/influxdata/influxdb_iox/issues/2170)) | One restored disk: `LostDiskTest`, `chaos --faults roll-back`. All copies of one service: see below |
| A duplicate meets deleted state, and crashes each restart ([Zeebe](https://github.com/camunda/camunda/issues/53919)) | The inbox's mark is never purged, so a duplicate reaches no handler. `SagaTest` and `SeedsTest` repeat packets across restarts. A handler that throws parks one order |
| Poison uses up its neighbours' deliveries ([RabbitMQ](https://github.com/rabbitmq/rabbitmq-website/pull/2207)) | `DeadLettersTest.poisonParksAloneAndIsReplayedAfterARollingFix` |
| A bulk retry starves heartbeats, and one bad message stalls it ([ServiceControl](https://github.com/Particular/ServiceControl/issues/490), [again](https://github.com/Particular/ServiceControl/issues/566)) | `aBulkReplayWithOneBadEntryUnseatsNoLeaderAndKeepsTheProviderStanding`. Simulated work takes no time, so starving for CPU is left to bench/dead-letters |
| Duplicates during a rebalance ([Spring Kafka](https://github.com/spring-projects/spring-kafka/issues/2266)) | `aLeaderThatWakesAfterItsTermRepeatsNoMoreThanItHadInFlight`, `chaos --faults freeze` |
| A clock step drops timers ([Temporal](https://github.com/temporalio/temporal/pull/7030), [Zeebe](https://github.com/camunda/camunda/issues/21738)) | `aClockThatStepsByAnHourDuringBackOffNeitherStopsRetriesNorSpendsTheBudget` |
| A stalled reader fills the disk, and compaction can't run ([Zeebe](https://github.com/camunda/camunda/issues/5329), [again](https://github.com/camunda/camunda/issues/4441)) | `DiskWatchTest` and `IntakeTest.aShardThatIsShortOfDiskRefusesOnlyNewOrders`. No test fills a real disk, since a small file system needs root |
| A wiped node votes in a stale leader ([NATS](https://github.com/nats-io/nats-server/pull/7038)) | `LostDiskTest.waitsForTheOnlyNodeThatStillHasACommit`, `chaos --faults lose-witness` |
| Late flushes, or corrupt files on a minority, lose writes ([NATS](https://jepsen.io/analyses/nats-2.12.1)) | `SeedsTest` cuts all power, and `PlantedBugsTest` replies before the sync. `chaos --faults corrupt-log,corrupt-rows,truncate` |
| A retry with a new key charges twice ([WooCommerce](https://github.com/woocommerce/woocommerce-gateway-stripe/issues/2477), [again](https://github.com/woocommerce/woocommerce-gateway-stripe/pull/3912)) | `DeadLettersTest.anOutagePastTheBudgetAndTheLimitEndsWithEachOrderChargedOnce`, `OrdersIT.aKeyMakesOneOrderThroughAnyNode`, `PlantedBugsTest` |
| A delayed write lands after its abort ([Bufstream](https://jepsen.io/analyses/bufstream-0.1.0)) | `anAuthorizationThatArrivesAfterItsCancellationHoldsNothing` |

## The one that failed

With payment on nodes of its own, all three of its disks were put back by 2 s. Its inbox then wanted batches that intake had
already trimmed, and turned down the gap for good. No order was charged twice, but all 400 later ones stayed `pending` with no
reason. That is three lost disks, beyond what is promised, but it should not be silent: the relay now logs an error and stops that stream. Services that share a group, as they do by default, can't be restored apart.
