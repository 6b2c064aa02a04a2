package crankworks;

/**
 * A read of a view.
 *
 * @param minBatch lets any replica that has reached that batch answer; at 0 it is linearizable
 */
public record Read(String type, String id, String view, Object args, long minBatch)
    implements Request {
  public Read(String type, String id, String view, Object args) {
    this(type, id, view, args, 0);
  }

  public Read(String type, String id, String view) {
    this(type, id, view, null, 0);
  }
}
