import com.sun.net.httpserver.HttpServer;
import crankworks.*;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A client keeps to the site of its first address, and returns to it. */
final class Sites {
  private static final List<String> ASKED = new CopyOnWriteArrayList<>();
  private static final String TEXT = "\ud83d\ude00";
  private static volatile boolean nearServes;

  public static void main(String[] arguments) throws Exception {
    try (var dead = new Socket()) {
      dead.bind(new InetSocketAddress("127.0.0.1", 0));
      String[] urls = {serve("near"), serve("far"), serve("near"), serve("far")};
      String first = "http://127.0.0.1:" + dead.getLocalPort();
      var behindADeadOne = new Config(first, urls[0], urls[1], urls[2], urls[3]);
      System.exit(keepsToItsSite(new Config(urls)) && keepsToItsSite(behindADeadOne) ? 0 : 1);
    }
  }

  private static boolean keepsToItsSite(Config config) throws InterruptedException {
    nearServes = false;
    var client = new Client(config).withTimeout(Duration.ofMillis(Long.MAX_VALUE));
    boolean hasKeptToIt = call(client).equals(List.of("near", "near", "far"));
    nearServes = true;
    while (hasKeptToIt && !call(client).equals(List.of("near"))) {
      Thread.sleep(50);
    }
    return hasKeptToIt;
  }

  /** The sites that one call is sent to. */
  private static List<String> call(Client client) {
    ASKED.clear();
    try {
      client.send(new Call("t", "i", "m", TEXT));
    } catch (CrankException refused) {
      // Every node refuses it.
    }
    return ASKED;
  }

  private static String serve(String site) throws IOException {
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          boolean serves = nearServes || site.equals("far");
          int status = serves || exchange.getRequestURI().getPath().equals("/healthz") ? 200 : 503;
          if (exchange.getRequestMethod().equals("POST")) {
            String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            ASKED.add(body.contains(TEXT) ? site : body);
            status = serves ? 401 : 503;
          }
          exchange.getResponseHeaders().add("Crank-Cluster", "a");
          exchange.getResponseHeaders().add("Crank-Site", site);
          exchange.sendResponseHeaders(status, 0);
          String problem = "{\"status\":" + status + ",\"code\":\"c\",\"outcome\":\"refused\",\"detail\":\"\"}";
          exchange.getResponseBody().write(problem.getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    server.start();
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }
}
