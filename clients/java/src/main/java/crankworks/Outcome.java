package crankworks;

import java.util.Locale;

/** What became of a request that has no result. */
public enum Outcome {
  /** It had no effect, and never will. */
  REFUSED,
  /** It ran, and left only what its code chose to keep. See {@link Problem#compensated}. */
  FAILED,
  /** It failed midway, and waits for an operator. */
  STALLED,
  /** It was confirmed once, and a forced recovery took it back. */
  REVOKED,
  /** It may have been saved. Send it again with the same key. */
  UNKNOWN;

  /** The word that the HTTP API uses. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
