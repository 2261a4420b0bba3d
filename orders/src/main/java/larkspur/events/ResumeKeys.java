package larkspur.events;

import java.util.List;
import java.util.Optional;
import larkspur.events.Operation.Result;
import larkspur.spi.CallKey;
import larkspur.spi.v1.Verdict;

/** A resume's key names the authorization that it asks about, since a look-up doesn't. */
public final class ResumeKeys {
    private ResumeKeys() {}

    public static CallKey of(CallKey authorization, long round) {
        return new CallKey(prefixOf(authorization) + round, 1, "");
    }

    public static boolean isAbout(CallKey resume, CallKey authorization) {
        return resume.series().startsWith(prefixOf(authorization));
    }

    /** These calls without their resumes. An authorization that one has found to hold has that verdict in place of its own. */
    public static List<Verdict> resolved(String order, List<Verdict> calls) {
        return calls.stream()
                .filter(call -> !call.getOperation().equals(Operation.RESUME.word()))
                .map(call -> Result.ACTION_REQUIRED.isIn(call) ? outcomeOf(order, call, calls) : call)
                .toList();
    }

    private static Verdict outcomeOf(String order, Verdict asked, List<Verdict> calls) {
        CallKey key = CallKey.parse(asked.getKey(), order, Operation.AUTHORIZE);
        List<Verdict> answers = calls.stream()
                .filter(call -> isAbout(CallKey.parse(call.getKey(), order, Operation.RESUME), key))
                .toList();
        Optional<Verdict> hold =
                answers.stream().filter(Result.AUTHORIZED::isIn).findFirst();
        String code = answers.stream()
                .filter(Result.DECLINED::isIn)
                .map(Verdict::getCode)
                .findFirst()
                .orElse("");
        return hold.map(found -> asked.toBuilder().setResult(found.getResult()).setExpiresAt(found.getExpiresAt()))
                .orElseGet(() -> asked.toBuilder().setCode(code))
                .build();
    }

    private static String prefixOf(CallKey authorization) {
        return authorization.series() + "-of" + authorization.tries() + "-r";
    }
}
