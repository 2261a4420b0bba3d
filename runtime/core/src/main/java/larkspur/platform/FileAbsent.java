package larkspur.platform;

/**
 * Cuts a read short that needs a sealed file which this node does not have yet, as after a restore that has opened early. The file is
 * on its way, so the work is to be tried again later. The row may well exist.
 */
public final class FileAbsent extends RuntimeException {
    private static final long serialVersionUID = 1;

    public FileAbsent(String path) {
        super(path + " is not back yet", null, false, false);
    }
}
