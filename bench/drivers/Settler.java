import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import crankworks.*;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Settles trades with the Java client. Its figures include the time that the JVM takes to warm up. */
final class Settler {
  record Trade(long qty, long price) {}

  private final Queue<Double> waitsMs = new ConcurrentLinkedQueue<>();
  private final JsonNode orders;
  private final Client client;
  private final long began;

  private Settler(JsonNode orders) {
    this.orders = orders;
    client = new Client(new Config(orders.get("urls").asText().split(",")));
    began = System.nanoTime();
  }

  public static void main(String[] arguments) throws Exception {
    var json = new ObjectMapper();
    System.out.println(json.writeValueAsString(new Settler(json.readTree(arguments[0])).run()));
  }

  private Map<String, Object> run() throws CrankException {
    double cpuBeforeS = cpuS();
    int inFlight = orders.get("in_flight").asInt();
    boolean inBatches = orders.get("way").asText().equals("batches");
    if (!inBatches) {
      Stream.generate(this::calls).limit(inFlight).toList().forEach(CompletableFuture::join);
    }
    while (goesOn()) {
      long sent = System.nanoTime();
      for (End end : client.batch(Stream.generate(this::trade).limit(inFlight).toList())) {
        check(end.get());
      }
      waitsMs.add(1000 * secondsSince(sent));
    }
    long settled = (long) waitsMs.size() * (inBatches ? inFlight : 1);
    double cpuS = cpuS() - cpuBeforeS;
    return Map.of("seconds", secondsSince(began), "cpu_s", cpuS, "settled", settled, "waits_ms", waitsMs);
  }

  private CompletableFuture<Void> calls() {
    long sent = System.nanoTime();
    return client.sendAsync(trade()).thenCompose(answer -> {
      check(answer);
      waitsMs.add(1000 * secondsSince(sent));
      return goesOn() ? calls() : CompletableFuture.completedFuture(null);
    });
  }

  private Call trade() {
    int contract = ThreadLocalRandom.current().nextInt(orders.get("contracts").asInt());
    return new Call("contract", "c" + contract, "settle", new Trade(2, 10));
  }

  private static void check(Answer answer) {
    if (!answer.result().path("status").asText().equals("settled")) {
      throw new IllegalStateException("a trade did not settle: " + answer);
    }
  }

  private boolean goesOn() {
    return secondsSince(began) < orders.get("seconds").asDouble();
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }

  private static double cpuS() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }
}
