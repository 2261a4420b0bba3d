package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import larkspur.events.CallRequest;
import larkspur.events.Decision;
import larkspur.events.v1.Event;
import larkspur.events.v1.Event.KindCase;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Status;
import larkspur.orders.RulesBench.Place;
import larkspur.orders.RulesBench.Sent;
import larkspur.spi.Call;
import larkspur.spi.Subject;
import larkspur.spi.v1.Envelope;
import larkspur.spi.v1.OutageClock;
import larkspur.spi.v1.Verdict;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Takes one order through the rules in thousands of seeded ways: any order of delivery, any end to each call, poison in any
 * service, and operators who replay and cancel at any moment. After every move its status must be true and not have gone back.
 */
class ChoreographyTest {
    private static final Set<Status> FINAL = Set.of(Status.CONFIRMED, Status.REJECTED, Status.CANCELLED);
    private static final Duration BUDGET = Duration.ofMinutes(2);
    private static final Comparator<Order> PROGRESS = Comparator.comparingInt(Order::getReplays)
            .thenComparingInt(Order::getStepValue)
            .thenComparingInt(Order::getAttempt);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyInterleavingEndsWholeAndHonest(boolean holdsExpire) {
        Set<Status> ends = new HashSet<>();
        for (int seed = 0; seed < 30_000; seed++) {
            Run run = new Run(seed, holdsExpire);
            try {
                ends.add(run.play());
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed + ": " + run.story, e);
            }
        }
        assertThat(ends).isEqualTo(FINAL);
    }

    private static final class Run {
        private final RulesBench bench;
        private final Map<String, String> verdicts = new HashMap<>();
        /** By key: the forward operations that have executed and not been undone. */
        private final Map<String, String> live = new HashMap<>();

        private final Map<Place, OutageClock> clocks = new HashMap<>();
        private final List<String> story = new ArrayList<>();
        private final Map<String, Long> expiries = new HashMap<>();
        private final boolean holdsExpire;
        private final boolean cancelsWhileMoving;
        private int bookings;
        private int captures;
        private boolean troubled = true;
        private boolean noted;
        private Order last;

        Run(long seed, boolean holdsExpire) {
            this.holdsExpire = holdsExpire;
            this.cancelsWhileMoving = seed >= 20_000;
            bench = new RulesBench(seed, 10);
            last = bench.place("key");
        }

        Status play() {
            for (int move = 0; move < 60; move++) {
                move();
            }
            troubled = false;
            for (int move = 0; move() || hasDeadLetters(); move++) {
                assertThat(move).as("moves to settle").isLessThan(500);
            }
            assertThat(last.getStatus()).isIn(FINAL);
            if (last.getStatus() == Status.CONFIRMED) {
                assertThat(live.values()).containsExactlyInAnyOrder("authorize", "reserve", "book");
                assertThat(last.getCharge()).isEqualTo(Charge.CHARGED);
                assertThat(last.getHold()).isEqualTo(Hold.HELD);
            } else {
                assertThat(live).isEmpty();
                assertThat(last.getHold()).isEqualTo(Hold.NONE);
            }
            bench.elapsedMillis += BUDGET.toMillis();
            for (Place step : List.of(bench.payment, bench.stock, bench.shipping)) {
                watch(step, false);
                assertThat(step.rows).as("rows left in " + step.service.name()).isEmpty();
            }
            assertThat(bench.places).allMatch(place -> place.parked.isEmpty());
            assertThat(backlog())
                    .isEqualTo(Backlog.newBuilder()
                            .setLimit(10)
                            .setConfiguredLimit(10)
                            .setAccepted(1)
                            .setSettled(1)
                            .build());
            return last.getStatus();
        }

        /** Returns whether the pipeline had anything of its own to do. */
        private boolean move() {
            List<Runnable> moves = new ArrayList<>();
            for (Place place : bench.places) {
                place.waitingSenders().forEach(events -> moves.add(() -> deliver(place, events.remove())));
                if (!place.calls.isEmpty()) {
                    moves.add(() -> end(place, place.calls.removeFirst()));
                }
            }
            boolean busy = !moves.isEmpty();
            moves.add(() -> bench.ask(Request.newBuilder().setReplay(RulesBench.nameOf(last))));
            if (troubled && chance(0.3)) {
                if (cancelsWhileMoving || last.getStatus() == Status.STUCK) {
                    moves.add(() -> bench.ask(Request.newBuilder().setCancel(RulesBench.nameOf(last))));
                }
                moves.add(() -> {
                    bench.elapsedMillis += bench.random.nextLong(2 * BUDGET.toMillis());
                    watchVoids(chance(0.7));
                });
                moves.add(() -> tick(bench.places.get(1 + bench.random.nextInt(3))));
            }
            if (holdsExpire && troubled && chance(0.15)) {
                moves.add(() -> bench.wallMillis += Duration.ofMinutes(70).toMillis());
            }
            moves.get(bench.random.nextInt(moves.size())).run();
            for (Place place : bench.places) {
                while (!place.redelivered.isEmpty()) {
                    deliver(place, place.redelivered.remove());
                }
                while (!place.deferred.isEmpty()) {
                    place.tryAgainLater(place.deferred.remove());
                }
            }
            check();
            return busy
                    || bench.places.stream()
                            .anyMatch(place -> !place.waitingSenders().isEmpty() || !place.calls.isEmpty());
        }

        private void deliver(Place place, Envelope event) {
            boolean poison = troubled && !event.getSubject().isEmpty() && chance(0.08);
            story.add(place.service.name() + (poison ? " parks " : " hears ") + KindCase.forNumber(event.getType()));
            if (poison
                    && (event.getType() == Event.NOTE_WANTED_FIELD_NUMBER
                            || event.getType() == Event.NOTED_FIELD_NUMBER
                            || (isStart(place, event) && chance(0.5)))) {
                place.tryAgainLater(event);
            } else if (poison) {
                place.park(event);
            } else {
                place.hear(event);
            }
        }

        private boolean isStart(Place place, Envelope event) {
            return !place.equals(bench.intake)
                    && Set.of(KindCase.ORDER_PLACED, KindCase.PAYMENT_AUTHORIZED, KindCase.STOCK_RESERVED)
                            .contains(KindCase.forNumber(event.getType()));
        }

        private void watchVoids(boolean down) {
            watch(bench.payment, down);
        }

        private void watch(Place step, boolean down) {
            step.caller().watchFollowUps(piece -> Optional.of(piece.test(step)), _ -> down, _ -> down, BUDGET);
        }

        private void tick(Place step) {
            OutageClock clock = clocks.getOrDefault(step, OutageClock.getDefaultInstance());
            boolean down = chance(0.7);
            clock = clock.toBuilder()
                    .setDown(down)
                    .setDownMillis(clock.getDownMillis() + (clock.getDown() ? bench.random.nextInt(3000) : 0))
                    .setChanges(clock.getChanges() + (down == clock.getDown() ? 0 : 1))
                    .build();
            clocks.put(step, clock);
            step.caller().onOutage(step, clock);
        }

        private void end(Place step, Sent sent) {
            Subject order = sent.subject();
            Call call = sent.call();
            boolean forward = call.operation().equals(step.caller().forwardOperation());
            if (call.deadline() != 0 && call.deadline() <= bench.wallMillis) {
                step.caller().onExpired(step, order, call);
            } else if (step.hasWithdrawn(sent) && chance(0.5)) {
                // Otherwise the call had left before the step heard.
                step.caller().onExpired(step, order, call);
            } else if (troubled && forward && chance(0.15)) {
                step.caller()
                        .onDelayed(
                                step,
                                order,
                                call,
                                Duration.ofMillis(bench.random.nextInt(9000)),
                                Duration.ofSeconds(1),
                                false);
                step.calls.add(sent);
            } else if (troubled && !forward && chance(0.3)) {
                step.caller().onFollowUpFailed(step, order, call, "down", BUDGET);
                step.calls.add(sent);
            } else if (troubled && forward && chance(0.35)) {
                boolean inDoubt = call.inDoubt() || chance(0.6);
                if (inDoubt && chance(0.5)) {
                    execute(sent);
                }
                step.caller().onAbandoned(step, order, call.withDoubt(inDoubt), "down", false);
            } else if (troubled && !call.inDoubt() && !step.caller().insistsOn(call) && chance(0.08)) {
                step.caller().onInvalid(step, order, call, "400");
            } else {
                step.caller()
                        .onVerdict(
                                step,
                                order,
                                call,
                                Verdict.newBuilder()
                                        .setResult(execute(sent))
                                        .setExpiresAt(expiries.getOrDefault(sent.key(), 0L))
                                        .build());
            }
        }

        private String execute(Sent call) {
            String of = call.of();
            String result = verdicts.get(call.key());
            if (result == null) {
                result = switch (call.operation()) {
                    case "authorize" -> forward(call, "authorized", "declined");
                    case "reserve" -> forward(call, "reserved", "out_of_stock");
                    case "book" -> forward(call, "booked", "undeliverable");
                    case "capture" -> {
                        assertThat(live).containsEntry(of, "authorize");
                        if (holdsExpire && expiries.getOrDefault(of, 0L) <= bench.wallMillis) {
                            yield "no_hold";
                        }
                        assertThat(++captures).isOne();
                        yield "captured";
                    }
                    default -> {
                        noted |= CallRequest.in(call.call()).reason() == Decision.CANCELLED;
                        verdicts.put(of, "a key was used after its undo");
                        live.remove(of);
                        yield "nothing";
                    }
                };
                verdicts.put(call.key(), result);
            }
            return result;
        }

        private String forward(Sent call, String yes, String no) {
            assertThat(live).doesNotContainValue(call.operation());
            if (chance(0.1)) {
                return no;
            }
            if (holdsExpire && yes.equals("authorized")) {
                expiries.put(call.key(), bench.wallMillis + Duration.ofHours(2).toMillis());
            } else if (holdsExpire) {
                assertThat(live.keySet())
                        .as("a hold that has not expired")
                        .anyMatch(key -> expiries.getOrDefault(key, 0L) > bench.wallMillis);
            }
            if (yes.equals("booked")) {
                assertThat(live).containsValues("authorize", "reserve");
                assertThat(++bookings).isOne();
            }
            live.put(call.key(), call.operation());
            return yes;
        }

        private void check() {
            Order now = bench.read(last);
            assertThat(now.getVersion()).isGreaterThanOrEqualTo(last.getVersion() + (now.equals(last) ? 0 : 1));
            assertThat(PROGRESS.compare(now, last)).isNotNegative();
            if (FINAL.contains(last.getStatus())) {
                assertThat(now.getStatus()).isEqualTo(last.getStatus());
            }
            if (now.getStatus() == Status.PENDING) {
                assertThat(last.getStatus()).isEqualTo(Status.PENDING);
            }
            if (now.getHold() == Hold.NONE) {
                assertThat(live).doesNotContainValue("authorize");
                assertThat(bench.payment.calls)
                        .noneMatch(call -> call.operation().equals("authorize"));
            }
            if (now.getCharge() == Charge.UNCHARGED || now.getCharge() == Charge.FAILED) {
                assertThat(captures).isZero();
            } else {
                assertThat(now.getStatus()).isEqualTo(Status.CONFIRMED);
            }
            if (now.getCharge() == Charge.CHARGED) {
                assertThat(captures).isOne();
            }
            if (noted && !cancelsWhileMoving) {
                assertThat(now.getStatus()).isIn(Status.STUCK, Status.CANCELLED);
            } else if (noted) {
                assertThat(now.getStatus()).isNotIn(Status.CONFIRMED, Status.REJECTED);
            } else {
                assertThat(now.getStatus()).isNotEqualTo(Status.CANCELLED);
            }
            if (now.getStatus() == Status.STUCK) {
                assertThat(hasDeadLetters()).isTrue();
            }
            last = now;
        }

        private boolean hasDeadLetters() {
            return backlog().getDeadLetters() > 0;
        }

        private Backlog backlog() {
            return bench.ask(Request.newBuilder().setReadBacklog(true)).getBacklog();
        }

        private boolean chance(double probability) {
            return bench.random.nextDouble() < probability;
        }
    }
}
