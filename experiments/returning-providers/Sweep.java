package larkspur.engine.gate;

import java.util.ArrayList;
import java.util.List;
import larkspur.engine.gate.ModelProvider.Fault;
import larkspur.engine.gate.ModelProvider.Limiter;

/** Returns a provider of each size to a fleet of each size. A cell has the runs that collapsed, the worst peak and the mean use from 10 to 40 s. */
final class Sweep {
    public static void main(String[] args) {
        int[] capacities = {10, 20, 50, 100, 300, 500};
        int[] total = new int[2];
        for (String fleet : args) {
            int nodes = Integer.parseInt(fleet);
            StringBuilder line = new StringBuilder("%5d nodes".formatted(nodes));
            for (int capacity : capacities) {
                if (nodes > 4 * capacity || capacity > 20 * nodes) {
                    line.append(" %17s".formatted("-"));
                    continue;
                }
                List<double[]> runs = List.of(0, 1, 2, 3, 4, 5).parallelStream()
                        .limit(nodes > 100 ? 2 : 6)
                        .map(run -> play(nodes, capacity, run))
                        .toList();
                int collapsed = (int) runs.stream().filter(run -> run[0] > 0).count();
                total[0] += collapsed;
                total[1] += runs.size();
                line.append(" | %4d: %d %.1f %3.0f%%".formatted(capacity, collapsed,
                        runs.stream().mapToDouble(run -> run[1]).max().orElseThrow(),
                        100 * runs.stream().mapToDouble(run -> run[2]).average().orElseThrow()));
            }
            System.out.println(line);
        }
        System.out.println(total[0] + " of " + total[1] + " collapsed");
    }

    private static double[] play(int nodes, int capacity, int run) {
        double orders = Math.max(nodes, 2 * capacity);
        Model model = run % 2 == 0 ? Model.payment(nodes, orders) : Model.warehouse(nodes, orders);
        model.provider.limiter = Limiter.values()[run / 2];
        model.run(2).provider.faults = (_, _) -> Fault.REFUSE;
        model.run(nodes > 12 || capacity < 100 ? 32 : 20).provider.faults = ModelProvider.HEALTHY;
        model.provider.capacity = capacity;
        model.run(40);
        return new double[] {model.provider.collapses, model.provider.peakOffered(40), model.provider.used(30)};
    }
}
