package larkspur.directory;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import larkspur.directory.v1.News;
import larkspur.directory.v1.NodeRecord;
import larkspur.platform.Disk;
import larkspur.storage.Worker;

/**
 * Saves the node's map off the loop. The node acts on news only once they will outlast a crash, so to the rest of the directory a
 * slow disk looks like a message that came late.
 */
final class MapSaver {
    /** What follows from news. It must apply them to the map. */
    private record Step(News news, Runnable then) {}

    private final Disk disk;
    private final ClusterMap map;
    private final Worker worker;
    private final Queue<Step> unsaved = new ArrayDeque<>();
    private final Queue<Runnable> afterwards = new ArrayDeque<>();
    private boolean saving;

    MapSaver(Disk disk, ClusterMap map, Worker worker) {
        this.disk = disk;
        this.map = map;
        this.worker = worker;
    }

    boolean isBusy() {
        return !unsaved.isEmpty();
    }

    /** The news must go on from those that were given before. The tasks run in order. */
    void save(News news, Runnable then) {
        unsaved.add(new Step(news, then));
        proceed();
    }

    /** Runs the task once the map shows all news so far, which may be at once. */
    void afterSaved(Runnable task) {
        if (isBusy()) {
            save(News.getDefaultInstance(), task);
        } else {
            task.run();
        }
    }

    /** Runs the task once no news wait, which may be at once. */
    void whenIdle(Runnable task) {
        afterwards.add(task);
        proceed();
    }

    /** Blocks until the map shows all news so far. */
    void flush() {
        if (isBusy()) {
            List<Step> batch = List.copyOf(unsaved);
            write(map.since(0), batch);
            unsaved.clear();
            batch.forEach(step -> step.then.run());
        }
    }

    @SuppressWarnings("ReferenceEquality") // A flush may have taken a step, and an equal one have come since.
    private void proceed() {
        while (!isBusy() && !afterwards.isEmpty()) {
            afterwards.remove().run();
        }
        if (saving || !isBusy()) {
            return;
        }
        saving = true;
        News before = map.since(0);
        List<Step> batch = List.copyOf(unsaved);
        worker.run(() -> write(before, batch), () -> {
            for (Step step : batch) {
                if (unsaved.peek() == step) {
                    unsaved.remove().then.run();
                }
            }
            saving = false;
            proceed();
        });
    }

    /** A group's later rows follow those that they replace, which spares each node building a second map at every change. */
    private synchronized void write(News before, List<Step> batch) {
        News.Builder next = before.toBuilder();
        batch.forEach(step -> append(next, step.news));
        if (next.getVersion() > before.getVersion() || !next.getCluster().equals(before.getCluster())) {
            Map<Integer, NodeRecord> seats = new TreeMap<>();
            next.getSeatsList().forEach(seat -> seats.put(seat.getNode(), seat));
            MapFile.save(disk, next.clearSeats().addAllSeats(seats.values()).build());
        }
    }

    /** As {@link ClusterMap#take} would. */
    private static void append(News.Builder map, News news) {
        if (news.getVersion() > map.getVersion() && news.getSince() <= map.getVersion()) {
            map.setVersion(news.getVersion()).addAllSeats(news.getSeatsList()).addAllBerths(news.getBerthsList());
            if (news.hasSettings()) {
                map.setSettings(news.getSettings());
            }
            if (news.getErasCount() > 0) {
                map.clearEras().addAllEras(news.getErasList());
            }
        }
        if (map.getVersion() >= news.getVersion() && ClusterId.givesWayTo(map.getCluster(), news.getCluster())) {
            map.setCluster(news.getCluster());
        }
    }
}
