import java.lang.management.ManagementFactory;
import java.util.Arrays;
import com.sun.management.ThreadMXBean;
import larkspur.intake.v1.Order;
import larkspur.orders.RulesBench;
import larkspur.spi.v1.Verdict;

/** The CPU and the garbage of a plain order and two reads, in the four services' rules on the tests' bench. Put the rules to measure first on the class path. */
public final class RulesCost {
    private static final int ORDERS = 2000;

    public static void main(String[] arguments) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long[] nanos = new long[120];
        long bytes = 0;
        for (int round = 0; round < nanos.length; round++) {
            RulesBench bench = new RulesBench(1, 1000);
            long began = threads.getCurrentThreadCpuTime();
            bytes = threads.getCurrentThreadAllocatedBytes();
            for (int number = 0; number < ORDERS; number++) {
                bench.intake.holdInSlots();
                Order order = bench.place("key-" + number);
                bench.read(order);
                bench.payment.answer("authorized");
                bench.stock.answer("reserved");
                bench.shipping.answer(Verdict.newBuilder().setResult("booked").setAwaits("dispatch"));
                bench.payment.answer("captured");
                bench.shipping.answer("dispatched");
                bench.read(order);
                bench.intake.spill();
            }
            nanos[round] = (threads.getCurrentThreadCpuTime() - began) / ORDERS;
            bytes = (threads.getCurrentThreadAllocatedBytes() - bytes) / ORDERS;
        }
        long[] warm = Arrays.stream(nanos).skip(nanos.length / 2).sorted().toArray();
        System.out.println("least " + warm[0] + " ns, median " + warm[warm.length / 2] + " ns, " + bytes + " bytes");
    }
}
