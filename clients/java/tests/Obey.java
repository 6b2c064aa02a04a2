import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import crankworks.*;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;

/** Carries out the orders of clients/cases.json, which come as lines on standard input. */
final class Obey {
  private static final ObjectMapper JSON = new ObjectMapper();
  /** A node refuses a member that is misspelled. */
  private static final String TRACEPARENT = "00-" + "1".repeat(32) + "-" + "2".repeat(16) + "-01";

  public static void main(String[] arguments) throws IOException {
    var client = new Client(Config.fromEnvironment());
    var threads = Executors.newCachedThreadPool();
    for (var orders = JSON.readerFor(JsonNode.class).<JsonNode>readValues(System.in); orders.hasNext(); ) {
      JsonNode order = orders.next();
      var limited = client.withTimeout(Duration.ofMillis(order.path("timeout_ms").asLong(180_000)));
      threads.execute(() -> print(order.get("number"), endOf(limited, order)));
    }
    System.exit(0);
  }

  private static synchronized void print(JsonNode number, Object end) {
    try {
      System.out.write(JSON.writeValueAsBytes(new Object[] {number, end}));
      System.out.println();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static Object endOf(Client client, JsonNode order) {
    try {
      return carryOut(client, order);
    } catch (CrankException error) {
      return report(error);
    } catch (ExecutionException error) {
      return report((CrankException) error.getCause());
    } catch (InterruptedException | RuntimeException error) {
      return error.toString();
    }
  }

  private static Object carryOut(Client client, JsonNode order)
      throws CrankException, ExecutionException, InterruptedException {
    String type = text(order, "type");
    String id = text(order, "id");
    List<Object> ends = new ArrayList<>();
    switch (text(order, "do")) {
      case "send":
        boolean blocks = order.get("number").asInt() % 2 == 0;
        return report(blocks ? client.send(request(order)) : client.sendAsync(request(order)).get());
      case "submit":
        return client.submit((Call) request(order));
      case "wait":
        return report(client.await(text(order, "request")));
      case "cancel":
        client.cancel(text(order, "request"));
        return null;
      case "look_up":
        return client.lookUp(type, id, text(order, "key")).map(Obey::report).orElse(null);
      case "batch":
        List<Request> requests = new ArrayList<>();
        order.get("requests").forEach(each -> requests.add(request(each)));
        for (End end : client.batch(requests)) {
          ends.add(end.error() == null ? report(end.answer()) : report(end.error()));
        }
        return ends;
      default:
        String until = text(order, "until");
        try (Feed feed = client.feed(type, id).after(text(order, "after")).onTopic(text(order, "topic"))) {
          Feed events = until == null ? feed.soFar() : feed;
          for (Event event; (event = events.next()) != null && !event.topic().equals(until); ) {
            ends.add(JSON.<ObjectNode>valueToTree(event).put("cbor_hex", event.cborHex()));
          }
        }
        return ends;
    }
  }

  private static String text(JsonNode order, String name) {
    return order.path(name).textValue();
  }

  private static Request request(JsonNode order) {
    Object args = JSON.convertValue(order.get("args"), Object.class);
    String type = text(order, "type");
    return order.has("view")
        ? new Read(type, text(order, "id"), text(order, "view"), args, order.path("min_batch").asLong())
        : new Call(type, text(order, "id"), text(order, "method"), args)
            .withKey(text(order, "key"))
            .withTraceparent(TRACEPARENT);
  }

  private static JsonNode report(Answer answer) {
    ObjectNode members = JSON.valueToTree(answer.receipt());
    return members.putPOJO("result", answer.as(Object.class)).putPOJO("batches", answer.batches());
  }

  private static JsonNode report(CrankException error) {
    ObjectNode members = JSON.valueToTree(error.problem());
    return members.put("outcome", error.outcome().toString());
  }
}
