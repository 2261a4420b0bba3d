package larkspur.verify.evidence;

import org.jspecify.annotations.Nullable;

/**
 * A line of the warehouse's stock ledger.
 *
 * @param seq in the same series as the warehouse's calls
 * @param units the free units from then on; null for unlimited
 */
public record StockSetting(long seq, String sku, @Nullable Long units) {}
