package crankworks;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;

/** Makes single exchanges with the nodes of a cluster. */
final class Transport {
  /** Every response names its cluster in this header. A node refuses a request that names another. */
  private static final String CLUSTER = "Crank-Cluster";
  /** A machine that is gone does not even refuse a connection. */
  private static final Duration CONNECT_LIMIT = Duration.ofSeconds(3);
  /** A probe outlives the request that began it, whose own limit may be too short for one. */
  private static final long PROBE_LIMIT_MS = 30_000;
  /** With this property, the JDK repeats requests by itself, as a proxy may. */
  private static final boolean MAY_REPEAT =
      System.getProperty("jdk.httpclient.enableAllMethodRetry") != null;

  static {
    // A firewall may forget a connection that is idle for long, and tell neither end. The JDK has
    // only this setting, in seconds, which it reads once for the whole process.
    System.getProperties().putIfAbsent("jdk.httpclient.keepalive.timeout", "5");
  }

  /** An HTTP request, for whichever node. It is a POST unless its body is null. */
  record Message(String target, byte[] body, Map<String, String> headers) {
    Message(String target) {
      this(target, null, Map.of());
    }
  }

  /** A node sends a Connection option with each error and batch, and proxies remove that. */
  record Response(int status, String cluster, String site, boolean isProxied, Body body) {}

  final Nodes nodes;
  private final HttpClient http;
  private final Supplier<String> token;

  Transport(List<String> urls, Supplier<String> token, SSLContext tls, Executor threads) {
    this.token = token;
    nodes = new Nodes(urls, this::probe, threads);
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_LIMIT)
            .sslContext(tls)
            .executor(threads)
            .build();
  }

  /** Also escapes dots, so that an id of ".." is not taken for a step up. */
  static String path(String... segments) {
    var path = new StringBuilder("/v1");
    for (String segment : segments) {
      path.append('/').append(escape(segment));
    }
    return path.toString();
  }

  static String escape(String text) {
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("a name has half of a surrogate pair");
    }
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20").replace(".", "%2E");
  }

  private Nodes.Identity probe(String url, String target) throws Setback {
    long deadlineMs = Effort.nowMs() + PROBE_LIMIT_MS;
    Response response = send(url, HttpRequest.newBuilder(URI.create(url + target)), deadlineMs);
    try (Body body = response.body()) {
      body.all(deadlineMs);
    }
    // A proxy may keep /healthz to itself, and says 5xx if it has no node.
    if (response.status() >= 500) {
      throw new Setback(Problem.unsent(url + " answers with status " + response.status()));
    }
    return new Nodes.Identity(response.cluster(), response.site());
  }

  /** Returns a response whose status is good. A POST asks to be answered within waitMs. */
  Response exchange(Nodes.Choice node, Message message, long deadlineMs, long waitMs)
      throws Setback {
    var request = HttpRequest.newBuilder(URI.create(node.url() + message.target()));
    if (message.body() != null) {
      request.POST(HttpRequest.BodyPublishers.ofByteArray(message.body()));
      request.header("Prefer", String.format(Locale.ROOT, "wait=%.3f", waitMs / 1000.0));
    }
    if (!node.cluster().isEmpty()) {
      request.header(CLUSTER, node.cluster());
    }
    message.headers().forEach(request::header);
    if (node.url().startsWith("https://")) {
      authorize(request);
    }
    Response response = send(node.url(), request, deadlineMs);
    nodes.learn(response.cluster());
    int status = response.status();
    if (status / 100 == 2) {
      return response;
    }
    try (Body body = response.body()) {
      byte[] text = body.all(deadlineMs);
      boolean isOfANode = new String(text, StandardCharsets.UTF_8).contains("\"outcome\"");
      if ((status == 413 || status == 414 || status == 431) && !isOfANode) {
        String detail = "the request is too long for the node, or for a proxy before it";
        throw new Setback(Problem.refused(status, "too_large", detail));
      }
      throw new Setback(Problem.of(Json.parse(text), response.isProxied()));
    }
  }

  String bearer() throws Setback {
    try {
      return token.get().replace("\ufeff", "").strip();
    } catch (RuntimeException error) {
      throw new Setback(Problem.unsent("there is no token: " + error));
    }
  }

  boolean hasOtherTokenThan(String used) {
    try {
      return !bearer().equals(used);
    } catch (Setback none) {
      return false;
    }
  }

  private void authorize(HttpRequest.Builder request) throws Setback {
    String bearer = bearer();
    // The JDK's own complaint would quote it.
    if (!bearer.chars().allMatch(it -> it > ' ' && it <= '~')) {
      throw new Setback(Problem.refused(401, "bad_token", "a token is one word of ASCII"));
    }
    if (!bearer.isEmpty()) {
      request.header("Authorization", "Bearer " + bearer);
    }
  }

  private Response send(String url, HttpRequest.Builder request, long deadlineMs) throws Setback {
    request.timeout(Duration.ofMillis(Math.max(1, deadlineMs - Effort.nowMs())));
    try {
      var response = http.send(request.build(), HttpResponse.BodyHandlers.ofPublisher());
      var body = new Body();
      response.body().subscribe(body);
      var headers = response.headers();
      boolean isDirect = headers.firstValue("Connection").orElse("").contains("crank-direct");
      String cluster = headers.firstValue(CLUSTER).orElse("");
      String site = headers.firstValue("Crank-Site").orElse("");
      return new Response(response.statusCode(), cluster, site, MAY_REPEAT || !isDirect, body);
    } catch (IOException error) {
      // At the request's own deadline, the JDK only infers from its connection that nothing was sent.
      boolean isEarly = Effort.nowMs() < deadlineMs - 1;
      boolean isUnsent =
          error instanceof ConnectException || (error instanceof HttpConnectTimeoutException && isEarly);
      String detail = url + ": " + error;
      throw new Setback(isUnsent && !MAY_REPEAT ? Problem.unsent(detail) : Problem.unanswered(detail));
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new Setback(Problem.unanswered("the thread was interrupted"));
    }
  }
}
