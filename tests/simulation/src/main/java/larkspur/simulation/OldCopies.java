package larkspur.simulation;

import java.util.List;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;

/** Judges the lease: a copy that nobody announced, and that the providers can tell from the cluster, answers nobody and closes no other copy. */
record OldCopies(Forks forks, Story story) {
    /** Returns what is broken, in words. */
    List<String> judge(List<Exchange> answers) {
        return forks.unannounced().stream()
                .flatMap(fork -> {
                    List<Exchange> exposed = answers.stream()
                            .filter(answer ->
                                    !answer.getCustomer().isEmpty() && fork.isExposedFor(answer.getCustomer()))
                            .filter(answer -> reachedTheCopy(fork, answer))
                            .toList();
                    story.count("requests to copies that the leases expose", exposed.size());
                    return exposed.stream()
                            .flatMap(answer -> flawIn(fork, answer))
                            .limit(1);
                })
                .toList();
    }

    private boolean reachedTheCopy(Fork fork, Exchange answer) {
        return fork.kind() == Fork.Kind.TWIN
                ? Clients.askedTheTwin(answer)
                : fork.startMicros() <= answer.getSentMicros()
                        && answer.getAnsweredMicros() < forks.closures().unrecoveredUntil(fork, answer.getCustomer());
    }

    private Stream<String> flawIn(Fork fork, Exchange answer) {
        if (answer.getHttpStatus() / 100 == 2 || answer.getProblem().equals("backlog_full")) {
            return Stream.of("The lease: a copy that the providers knew to be old or second answered %s with %d"
                    .formatted(answer.getCustomer(), answer.getHttpStatus()));
        }
        return fork.kind() == Fork.Kind.TWIN && forks.closures().hasClosedAfter(fork, answer.getCustomer())
                ? Stream.of("The lease: a twin has shut out the shard of " + answer.getCustomer()
                        + ", which held its leases")
                : Stream.empty();
    }
}
