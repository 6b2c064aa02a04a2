package crankworks;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/**
 * A call or read that succeeded.
 *
 * @param resultCbor the result's bytes in hex if JSON cannot hold it, and otherwise null
 * @param batches only for a read of a split actor: the batch that it reflects of each kernel
 */
public record Answer(JsonNode result, String resultCbor, Receipt receipt, List<Receipt> batches) {
  static Answer of(JsonNode members) {
    List<Receipt> batches = new ArrayList<>();
    members.path("batches").forEach(batch -> batches.add(Receipt.of(batch)));
    String cbor = members.path("result_cbor").textValue();
    return new Answer(members.path("result"), cbor, Receipt.of(members), List.copyOf(batches));
  }

  /**
   * The result as a record, a bean or a plain value.
   *
   * @throws IllegalArgumentException if it does not fit, as with a number that is too large
   */
  public <T> T as(Class<T> type) {
    return Json.convert(result, resultCbor, type);
  }
}
