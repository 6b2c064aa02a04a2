package crankworks;

import java.security.SecureRandom;
import java.util.UUID;

/**
 * A call, which takes effect at most once for each key.
 *
 * @param args whatever Jackson can write, such as a record or a map, or null
 * @param key if null, each send makes a new one
 * @param traceparent the W3C context of the caller's span, or null
 */
public record Call(String type, String id, String method, Object args, String key, String traceparent)
    implements Request {
  private static final SecureRandom RANDOM = new SecureRandom();

  public Call(String type, String id, String method, Object args) {
    this(type, id, method, args, null, null);
  }

  public Call withKey(String key) {
    return new Call(type, id, method, args, key, traceparent);
  }

  public Call withTraceparent(String traceparent) {
    return new Call(type, id, method, args, key, traceparent);
  }

  /** A UUIDv7. It carries its age, so once it is forgotten it is refused, and never applied again. */
  public static String newKey() {
    long high = System.currentTimeMillis() << 16 | 0x7000 | RANDOM.nextInt(1 << 12);
    return new UUID(high, RANDOM.nextLong() >>> 2 | Long.MIN_VALUE).toString();
  }
}
