package crankworks;

/** A consistent cut through all kernels. At a close, no trade was open. */
public record Snapshot(String id, long timeMs, boolean isClose) {}
