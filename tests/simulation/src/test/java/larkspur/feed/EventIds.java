package larkspur.feed;

import larkspur.intake.v1.FeedEvent;
import tools.jackson.databind.json.JsonMapper;

/** Gives tests of other packages the ids by which a consumer skips repeats. */
public final class EventIds {
    private EventIds() {}

    public static String of(FeedEvent event) {
        return JsonMapper.shared()
                .readTree(CloudEvents.write(event))
                .required("id")
                .asString();
    }
}
