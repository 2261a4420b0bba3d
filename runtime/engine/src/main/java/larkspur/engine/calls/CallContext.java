package larkspur.engine.calls;

import larkspur.engine.transactions.ServiceStore;

/** What all of one service's {@link CallAttempt}s use during one term. */
record CallContext(
        ServiceStore store,
        Provider provider,
        CallFences fences,
        AnsweredPositions answered,
        InheritedVerdicts inherited,
        VerdictHandover handover,
        LateCalls lateCalls,
        VerdictBatch verdicts) {}
