package larkspur.archive;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import larkspur.archive.UnnamedFiles.File;
import larkspur.archive.v1.Entry;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.ArchiveResult;
import larkspur.intake.v1.Gather;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.Reattach;
import larkspur.intake.v1.Reply;
import larkspur.platform.Loop;

/**
 * Gives a recovered shard the orders in the files that its slices don't name, which were archived in a history that it has lost. It goes on trying the files
 * that it can't read. The shard records only that all were read, so its next leader starts over.
 */
final class LostOrderSearch {
    /** After this many rounds the shard goes on without the files that can't be read, since they may never be mended. */
    private static final int PATIENT_ROUNDS = 3;

    /** Orders are withheld until the search ends, and checking the home costs more than reading a small file. */
    private static final int FILES_AT_ONCE = 16;

    private static final Duration REST = Duration.ofMillis(200);
    private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);
    private static final Duration WHILE_UNREADABLE = Duration.ofSeconds(10);

    /** No index names the files of a lost history, so nothing shows when the last has been copied to a new home. Each wait is four times the one before. */
    private static final Duration UNTIL_FIRST_REPEAT = Duration.ofMinutes(1);

    private static final Duration LONGEST_UNTIL_REPEAT = Duration.ofDays(1);

    private final Loop loop;
    private final Intakes intakes;
    private final StoreWorker worker;
    private final Home home;
    private final int shard;
    private final int timeline;
    private final Deque<File> unread = new ArrayDeque<>();
    /** The shard's timeline when the files were listed, or zero before that. */
    private int listedIn;

    private final Set<File> listed = new HashSet<>();
    private Duration untilRepeat = UNTIL_FIRST_REPEAT;
    private boolean repeating;
    private int rounds;
    private boolean due;

    LostOrderSearch(Loop loop, Intakes intakes, StoreWorker worker, Home home, int shard) {
        this.loop = loop;
        this.intakes = intakes;
        this.worker = worker;
        this.home = home;
        this.shard = shard;
        this.timeline = intakes.timelineOf(shard);
        this.due = timeline > 0;
    }

    /** Each recovery, and each move of the archive, needs a search of its own. */
    boolean isFor(Home current) {
        return home.equals(current) && timeline == intakes.timelineOf(shard);
    }

    /** Goes through the files that are left and then runs the task, or returns false if that is not due. */
    boolean advance(Runnable then) {
        if (!due) {
            return false;
        }
        due = false;
        new Round(then).start();
        return true;
    }

    /** Nothing is archived during a round, so the slices stay as they are. */
    private final class Round {
        private final Runnable then;
        private int filesLeft;

        /** What to do with each of the first files that are left. */
        private final Deque<Runnable> opened = new ArrayDeque<>();

        Round(Runnable then) {
            this.then = then;
        }

        void start() {
            ask(
                    ArchiveRequest.newBuilder()
                            .setGather(Gather.newBuilder()
                                    .setSearchHome(
                                            repeating
                                                    ? Integer.MAX_VALUE
                                                    : home.label().getHomes())),
                    result -> {
                        if (result.hasUnsearched()) {
                            list(result.getUnsearched());
                        } else {
                            end();
                        }
                    });
        }

        private void end() {
            if (home.label().getHomes() < 2) {
                then.run();
                return;
            }
            Duration wait = untilRepeat;
            untilRepeat = Collections.min(List.of(wait.multipliedBy(4), LONGEST_UNTIL_REPEAT));
            repeating = true;
            listedIn = 0;
            rest(wait);
        }

        private void list(Lookup known) {
            UnnamedFiles files = new UnnamedFiles(
                    home, intakes.folderOf(shard), intakes.shardMap().rangeOf(shard), known, new Finder(home::store));
            if (listedIn == known.getTimeline()) {
                filesLeft = unread.size();
                readNext(files);
                return;
            }
            Optional<String> lineage = intakes.lineageOf(shard);
            if (lineage.isEmpty()) {
                giveUp();
                return;
            }
            worker.run(
                    () -> home.within(() -> files.list(lineage.get())),
                    all -> all.ifPresentOrElse(
                            names -> {
                                listedIn = known.getTimeline();
                                unread.clear();
                                names.stream()
                                        .filter(name -> listed.add(name) || !repeating)
                                        .forEach(unread::add);
                                list(known);
                            },
                            this::giveUp));
        }

        private void readNext(UnnamedFiles files) {
            if (!opened.isEmpty()) {
                filesLeft--;
                opened.removeFirst().run();
            } else if (filesLeft > 0) {
                List<File> next = unread.stream()
                        .limit(Math.min(filesLeft, FILES_AT_ONCE))
                        .toList();
                worker.run(
                        () -> home.within(() -> open(files, next)),
                        steps -> steps.ifPresentOrElse(
                                all -> {
                                    opened.addAll(all);
                                    readNext(files);
                                },
                                this::giveUp));
            } else if (unread.isEmpty()) {
                send(
                        files,
                        Reattach.newBuilder()
                                .setLast(true)
                                .setWholeHome(home.label().getHomes()),
                        this::end);
            } else if (++rounds < PATIENT_ROUNDS) {
                giveUp();
            } else {
                send(files, Reattach.newBuilder().setLast(true), () -> rest(WHILE_UNREADABLE));
            }
        }

        /** Blocks. It stops at a file that needs several requests, so that only one large file is in memory. */
        private List<Runnable> open(UnnamedFiles files, List<File> next) {
            List<Runnable> steps = new ArrayList<>();
            for (File file : next) {
                try {
                    List<Entry> orders = files.ordersIn(file);
                    AtomicReference<IOException> failure = new AtomicReference<>();
                    Reattach.Builder first = files.firstOf(file, orders, failure::set);
                    List<Entry> rest = orders.subList(first.getCopiesCount(), orders.size());
                    Runnable sendRest = () -> sendAll(files, file, rest, failure);
                    steps.add(orders.isEmpty() ? sendRest : () -> send(files, first, sendRest));
                    if (!rest.isEmpty()) {
                        break;
                    }
                } catch (IOException e) {
                    steps.add(() -> putOff(files, e));
                }
            }
            return steps;
        }

        private void sendAll(UnnamedFiles files, File file, List<Entry> orders, AtomicReference<IOException> failure) {
            IOException unknown = failure.get();
            if (!orders.isEmpty()) {
                read(
                        files,
                        () -> files.firstOf(file, orders, failure::set),
                        some -> send(
                                files,
                                some,
                                () -> sendAll(
                                        files, file, orders.subList(some.getCopiesCount(), orders.size()), failure)));
            } else if (unknown != null) {
                putOff(files, unknown);
            } else {
                unread.removeFirst();
                readNext(files);
            }
        }

        private void putOff(UnnamedFiles files, IOException cause) {
            worker.complain("a recovered shard may lack orders or their baskets until this is mended: " + cause);
            unread.addLast(unread.removeFirst());
            readNext(files);
        }

        /** Work on the first file that is left. If it fails while the home is there, that file waits for the next round. */
        private <T> void read(UnnamedFiles files, StoreWorker.Work<T> work, Consumer<T> goOn) {
            worker.run(
                    () -> home.<Runnable>within(() -> {
                        try {
                            T result = work.run();
                            return () -> goOn.accept(result);
                        } catch (IOException e) {
                            return () -> putOff(files, e);
                        }
                    }),
                    next -> next.orElse(this::giveUp).run());
        }

        private void send(UnnamedFiles files, Reattach.Builder found, Runnable goOn) {
            found.setTimeline(files.known().getTimeline())
                    .setEdition(files.known().getEdition());
            ask(ArchiveRequest.newBuilder().setReattach(found), result -> {
                if (result.getDone()) {
                    goOn.run();
                } else {
                    giveUp();
                }
            });
        }

        /** A closed shard doesn't answer, and withholds its lost orders from when it opens. So it is soon asked again. */
        private void ask(ArchiveRequest.Builder request, Consumer<ArchiveResult> goOn) {
            intakes.ask(
                    shard,
                    request,
                    reply ->
                            reply.filter(Reply::hasChore).map(Reply::getChore).ifPresentOrElse(goOn, () -> rest(REST)));
        }

        private void giveUp() {
            rest(AFTER_FAILURE);
        }

        private void rest(Duration time) {
            loop.schedule(time, () -> due = true);
            then.run();
        }
    }
}
