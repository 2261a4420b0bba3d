package larkspur.intake.archive;

import com.google.protobuf.ByteString;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.FileSummary;
import larkspur.intake.v1.SummaryPage;
import larkspur.platform.Feature;
import larkspur.spi.Transaction;

/** Keeps what a sweep for erased data must know of a file to pass it over. A file without a summary is read. */
final class FileSummaries {
    private static final int IN_A_PAGE = 2048;

    private FileSummaries() {}

    static boolean areKept(Transaction tx) {
        return Feature.ARCHIVE_BOOKMARKS.isOnAt(tx.clusterVersion());
    }

    static void keep(Transaction tx, FileSummary summary) {
        if (areKept(tx)) {
            Tables.FILE_SUMMARIES.put(
                    tx, summary.getFile(), summary.toBuilder().clearFile().build());
        }
    }

    static SummaryPage.Builder page(Transaction tx, ByteString from) {
        SummaryPage.Builder page = SummaryPage.newBuilder();
        Tables.FILE_SUMMARIES.scan(tx, ByteString.EMPTY, from, (file, summary) -> {
            if (page.getSummariesCount() == IN_A_PAGE) {
                page.setNext(file);
            } else {
                page.addSummaries(summary.toBuilder().setFile(file));
            }
            return page.getNext().isEmpty();
        });
        return page;
    }
}
