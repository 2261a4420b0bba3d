package larkspur.engine.gate;

import java.util.List;
import larkspur.engine.gate.ModelProvider.Fault;
import larkspur.engine.gate.ModelProvider.Op;

/** Plays providers that let calls queue. Compile it with the gate and its test model. Each line gives 180 s, of which the last 120 are counted. */
final class Sweep {
    record Case(String how, boolean payment, int nodes, int orders, int speed) {}

    public static void main(String[] args) {
        List<Case> cases = new java.util.ArrayList<>();
        for (String how : List.of("slows", "dips", "returns")) {
            for (int[] size : new int[][] {{3, 30}, {3, 300}, {12, 300}, {12, 3000}, {48, 1000}}) {
                for (boolean payment : new boolean[] {true, false}) {
                    cases.add(new Case(how, payment, size[0], size[1], how.equals("slows") ? size[1] : 5 * size[1] / 2));
                }
            }
        }
        cases.parallelStream().map(Sweep::play).toList().forEach(System.out::println);
    }

    private static String play(Case c) {
        Model model = (c.payment ? Model.payment(c.nodes, c.orders) : Model.warehouse(c.nodes, c.orders)).run(5);
        if (c.how.equals("dips")) {
            model.provider.speed = c.speed / 5.0;
            model.run(60);
        } else if (c.how.equals("returns")) {
            model.provider.faults = (_, _) -> Fault.REFUSE;
            model.run(90).provider.faults = ModelProvider.HEALTHY;
        }
        model.provider.speed = c.speed;
        long firstTimeOuts = model.provider.timeOuts;
        model.run(60);
        long answers = model.provider.answers;
        long timeOuts = model.provider.timeOuts;
        model.nodes.forEach(node -> node.answers = 0);
        model.sawDown = false;
        double wait = 0;
        double worst = 0;
        for (int second = 0; second < 120; second++) {
            wait += model.run(1).provider.waitMillis() / 120_000;
            worst = Math.max(worst, model.provider.waitMillis() / 1000);
        }
        double done = model.nodes.stream().mapToLong(node -> node.answers).sum();
        return "%-7s %-9s %3d nodes %4d/s speed %4d: answered %3.0f%% done %3.0f%% time-outs %7d then %7d, queue %4.1f s worst %5.1f, least share %.2f, unfinished %7d, of later steps %6d%s"
                .formatted(c.how, c.payment ? "payment" : "warehouse", c.nodes, c.orders, c.speed,
                        (model.provider.answers - answers) / (1.2 * c.speed), done / (1.2 * c.speed), timeOuts - firstTimeOuts, model.provider.timeOuts - timeOuts, wait, worst,
                        model.nodes.stream().mapToLong(node -> node.answers).min().orElseThrow() * c.nodes / done, model.unfinished(),
                        model.stations(c.payment ? Op.CAPTURE : Op.BOOK).mapToInt(station -> station.firsts.size()).sum(), model.sawDown ? ", down" : "");
    }
}
