package crankworks;

import com.fasterxml.jackson.databind.JsonNode;

/** A place in a kernel's history. Only a call's has a request and the batch's hash. */
public record Receipt(int kernel, long batch, String request, String hash) {
  static Receipt of(JsonNode members) {
    return new Receipt(
        members.path("kernel").asInt(),
        members.path("batch").asLong(),
        members.path("request").textValue(),
        members.path("hash").textValue());
  }
}
