package crankworks;

/** Ends one attempt. Only an {@link Effort} may say what that means for the request. */
final class Setback extends Exception {
  private static final long serialVersionUID = 1;

  final Problem problem;

  Setback(Problem problem) {
    super(problem.detail(), null, false, false);
    this.problem = problem;
  }
}
