package larkspur.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "shards", description = "Count and split shards.", synopsisSubcommandLabel = "COMMAND")
final class ShardsCommand {
    @Command(name = "show", description = "Say how many shards there are, and what a split waits for.")
    void show(@Mixin OperatorOptions operator) throws InterruptedException {
        ShardCount shards = ShardCount.read(operator.api());
        operator.print(shards.json(), out -> out.println(shards.describe()));
    }

    @Command(name = "split", description = "Split shards while orders go on. They can't be merged again.")
    void split(
            @Mixin OperatorOptions operator,
            @Option(
                            names = "--to",
                            required = true,
                            paramLabel = "N",
                            description = "How many there should be. Doubling keeps them of one size.")
                    int wanted)
            throws InterruptedException {
        ShardCount shards = ShardCount.splitTo(operator.api(), wanted, operator.aside());
        operator.print(shards.json(), out -> out.println(shards.describe()));
    }
}
