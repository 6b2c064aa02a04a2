package crankworks;

/** How one request of a batch ended. Exactly one of the two is null. */
public record End(Answer answer, CrankException error) {
  /** Returns the answer, or throws the error. */
  public Answer get() throws CrankException {
    if (error != null) {
      throw error;
    }
    return answer;
  }
}
