package dev.shardlog.bench;

/** Runs a task once: when it is closed, or on Ctrl-C before then. */
final class AtExit implements AutoCloseable {
    private final Runnable task;
    private final Thread hook = new Thread(this::runOnce);
    private boolean done;

    AtExit(Runnable task) {
        this.task = task;
        Runtime.getRuntime().addShutdownHook(hook);
    }

    @Override
    public void close() {
        runOnce();
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException exiting) {
            // The hooks are running already.
        }
    }

    private synchronized void runOnce() {
        if (!done) {
            done = true;
            task.run();
        }
    }
}
