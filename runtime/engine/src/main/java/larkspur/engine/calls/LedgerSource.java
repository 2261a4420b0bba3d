package larkspur.engine.calls;

import larkspur.engine.gate.Gate;

/** A provider that is only asked what it has done. */
public record LedgerSource(Provider provider, Gate gate) {}
