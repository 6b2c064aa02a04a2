package crankworks;

/** A request that ended without a result. */
public final class CrankException extends Exception {
  private static final long serialVersionUID = 1;

  private final Outcome outcome;
  private final Problem problem;
  private final String key;

  CrankException(Outcome outcome, Problem problem, String key) {
    super(outcome + " (" + problem.code() + "): " + problem.detail());
    this.outcome = outcome;
    this.problem = problem;
    this.key = key;
  }

  /** Counts all attempts. Decide by this outcome, and not by the problem's. */
  public Outcome outcome() {
    return outcome;
  }

  /** What the last attempt was told. */
  public Problem problem() {
    return problem;
  }

  /** A call's key, or null. */
  public String key() {
    return key;
  }
}
