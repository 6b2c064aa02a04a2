package crankworks;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Serializable;
import java.util.List;

/**
 * What one attempt was told.
 *
 * @param status 0 if no node said anything
 * @param request names a call that is known to be saved, or is null
 * @param compensated goes with {@code FAILED}: a workflow's own undos took its effects back, which
 *     no node can check
 */
public record Problem(
    int status, String code, Outcome outcome, String detail, String request, boolean compensated)
    implements Serializable {

  /** Besides 429 and 503, what a copy of a request can be told just after another was admitted. */
  private static final List<String> REFUSED_NOW =
      List.of("wrong_cluster", "token_expired", "token_revoked");

  static Problem refused(int status, String code, String detail) {
    return new Problem(status, code, Outcome.REFUSED, detail, null, false);
  }

  static Problem unsent(String detail) {
    return refused(0, "unreachable", detail);
  }

  static Problem unanswered(String detail) {
    return new Problem(0, "unanswered", Outcome.UNKNOWN, detail, null, false);
  }

  static Problem running(JsonNode receipt) {
    String request = receipt.path("request").textValue();
    String detail = "request " + request + " is saved, and has not ended";
    return new Problem(202, "running", Outcome.UNKNOWN, detail, request, false);
  }

  /** An error that names no outcome is a proxy's, which cannot know what the node did. */
  static Problem of(JsonNode members, boolean isProxied) {
    int status = members.path("status").asInt();
    String code = members.path("code").asText();
    // A proxy may have sent the request to another node first. These speak only for one copy.
    boolean isOfOneCopy = isProxied && (status == 429 || status == 503 || REFUSED_NOW.contains(code));
    for (Outcome outcome : Outcome.values()) {
      if (outcome.toString().equals(members.path("outcome").textValue())) {
        return new Problem(
            status,
            code,
            isOfOneCopy ? Outcome.UNKNOWN : outcome,
            members.path("detail").asText(),
            members.path("request").textValue(),
            members.path("compensated").asBoolean());
      }
    }
    return unanswered(String.format("an error that is not a node's: %.200s", members));
  }

  Problem naming(String saved) {
    return new Problem(status, code, outcome, detail, saved, compensated);
  }

  /** Whether another attempt may fare better. */
  boolean isTransient() {
    boolean isUnknown = outcome == Outcome.UNKNOWN && status != 401;
    return isUnknown || status == 0 || status == 429 || status == 503 || code.equals("wrong_cluster");
  }
}
