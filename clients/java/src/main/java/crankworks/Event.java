package crankworks;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/**
 * Something that an actor emitted.
 *
 * @param cursor is opaque; give it to {@link Feed#after} to go on with the next event
 * @param type with {@code id}, names the actor that emitted it
 * @param cborHex the data's bytes if JSON cannot hold it, and otherwise null
 * @param request the request that the emitting delivery answered, or null
 * @param recipients only in a feed of many actors: those that it is addressed to, as type/id
 */
public record Event(
    String cursor,
    int kernel,
    long batch,
    long timeMs,
    String type,
    String id,
    String topic,
    JsonNode data,
    String cborHex,
    String delivery,
    String request,
    List<String> recipients) {

  static Event of(JsonNode members) {
    List<String> recipients = new ArrayList<>();
    members.path("recipients").forEach(each -> recipients.add(each.textValue()));
    return new Event(
        members.path("cursor").textValue(),
        members.path("kernel").asInt(),
        members.path("batch").asLong(),
        members.path("time_ms").asLong(),
        members.path("type").textValue(),
        members.path("id").textValue(),
        members.path("topic").textValue(),
        members.path("data"),
        members.path("cbor_hex").textValue(),
        members.path("delivery").textValue(),
        members.path("request").textValue(),
        List.copyOf(recipients));
  }

  /** The data, converted as {@link Answer#as} converts a result. */
  public <T> T as(Class<T> dataType) {
    return Json.convert(data, cborHex, dataType);
  }
}
