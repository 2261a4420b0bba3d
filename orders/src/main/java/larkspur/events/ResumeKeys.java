package larkspur.events;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import larkspur.events.Operation.Result;
import larkspur.spi.CallKey;
import larkspur.spi.v1.Verdict;

/** A resume's key names the authorization that it asks about, since a look-up doesn't, and says whether the shopper's time was up. */
public final class ResumeKeys {
    private static final String LAST = "-last";

    private ResumeKeys() {}

    public static CallKey of(CallKey authorization, long round, boolean last) {
        return new CallKey(prefixOf(authorization) + round + (last ? LAST : ""), 1, "");
    }

    public static boolean isAbout(CallKey resume, CallKey authorization) {
        return resume.series().startsWith(prefixOf(authorization));
    }

    /** These calls, in which an authorization that a resume has found to hold has that verdict in place of its own, and of the resume. */
    public static List<Verdict> resolved(String order, List<Verdict> calls) {
        return calls.stream()
                .filter(call -> !(isResume(call) && Result.AUTHORIZED.isIn(call)))
                .map(call ->
                        Result.ACTION_REQUIRED.isIn(call) && !isResume(call) ? outcomeOf(order, call, calls) : call)
                .toList();
    }

    /** Whether a resume has found this challenge failed, or still open when the shopper's time was up. Nothing else rejects its order. */
    public static boolean showFailureOf(String order, Verdict challenge, List<Verdict> calls) {
        return resumesOf(order, challenge, calls).stream().anyMatch(Result.DECLINED::isIn)
                || showTimeoutOf(order, challenge, calls);
    }

    /** These calls, with a resume that has found the challenge of this payment reference failed, unless they show that already. */
    public static List<Verdict> withFailure(String order, List<Verdict> calls, String reference, String declineCode) {
        List<Verdict> all = new ArrayList<>();
        for (Verdict call : calls) {
            all.add(call);
            if (Result.ACTION_REQUIRED.isIn(call)
                    && !isResume(call)
                    && call.getReceipt().equals(reference)
                    && !showFailureOf(order, call, calls)) {
                CallKey resume = of(CallKey.parse(call.getKey(), order, Operation.AUTHORIZE), 0, false);
                all.add(Verdict.newBuilder()
                        .setKey(resume.text(order, Operation.RESUME))
                        .setOperation(Operation.RESUME.word())
                        .setResult("declined")
                        .setCode(declineCode)
                        .build());
            }
        }
        return all;
    }

    public static boolean showTimeoutOf(String order, Verdict challenge, List<Verdict> calls) {
        return resumesOf(order, challenge, calls).stream()
                .anyMatch(resume ->
                        Result.ACTION_REQUIRED.isIn(resume) && resume.getKey().contains(LAST + "-"));
    }

    private static Verdict outcomeOf(String order, Verdict asked, List<Verdict> calls) {
        List<Verdict> answers = resumesOf(order, asked, calls);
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

    /** One that has come after the payment's void is answered "declined", whatever the shopper did, and so is left out. */
    private static List<Verdict> resumesOf(String order, Verdict challenge, List<Verdict> calls) {
        CallKey key = CallKey.parse(challenge.getKey(), order, Operation.AUTHORIZE);
        return calls.stream()
                .dropWhile(call -> !call.getKey().equals(challenge.getKey()))
                .takeWhile(call -> !Result.VOIDED.isIn(call))
                .filter(call -> isAbout(CallKey.parse(call.getKey(), order, Operation.RESUME), key))
                .toList();
    }

    private static boolean isResume(Verdict call) {
        return call.getOperation().equals(Operation.RESUME.word());
    }

    private static String prefixOf(CallKey authorization) {
        return authorization.series() + "-of" + authorization.tries() + "-r";
    }
}
