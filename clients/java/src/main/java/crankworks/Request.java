package crankworks;

/** A call or a read. */
public sealed interface Request permits Call, Read {}
