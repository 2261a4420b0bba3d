package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import larkspur.testkit.Simulation;
import org.jspecify.annotations.Nullable;

/** One run's cluster and everything around it. A seed and a plan decide all that happens in it. */
final class World {
    final Plan plan;
    final Simulation simulation;
    final Story story;
    final Cues cues;
    final Wire wire;
    final Providers providers;
    final Vaults vaults;
    final Fleet fleet;
    final Backups backups;
    final Caretaker caretaker;
    final Clients clients;
    final Shoppers shoppers;

    /** Whether all nodes restart once more before the closing replay. */
    boolean restartsAtRest;

    World(long seed, Plan plan, Plant plant) {
        this.plan = plan;
        simulation = new Simulation(seed);
        story = new Story(simulation.loop());
        cues = new Cues(simulation.loop());
        wire = new Wire(simulation.loop(), dice());
        providers = new Providers(simulation, story);
        vaults = new Vaults(plan, plant, story, dice());
        fleet = new Fleet(plan, plant, simulation, story, wire, cues, providers, vaults);
        backups = new Backups(simulation, story, fleet);
        caretaker = new Caretaker(simulation.loop(), dice(), story, fleet);
        clients = new Clients(simulation, story, wire, cues, fleet, plan.shards());
        shoppers = new Shoppers(plan, simulation.loop(), dice(), clients);
    }

    Dice dice() {
        return new Dice(simulation.newRandom());
    }

    /** Sends a request until its callback gets an answer that is not null. */
    <T> T insist(String what, Consumer<Consumer<@Nullable T>> request) {
        for (int tries = 0; tries < 20; tries++) {
            List<@Nullable T> answers = new ArrayList<>();
            request.accept(answers::add);
            simulation.runUntil(() -> !answers.isEmpty(), Duration.ofMinutes(1));
            T answer = answers.getFirst();
            if (answer != null) {
                return answer;
            }
        }
        throw new AssertionError("A healthy cluster did not answer " + what);
    }
}
