package crankworks;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** The addresses of one cluster. One is used until it disappoints, and then the next. */
final class Nodes {
  /** Once one address has answered, the others get this long. One may lead to the right cluster. */
  private static final long STRAGGLER_LIMIT_MS = 5_000;
  /** The same once most of them have. */
  private static final long MINORITY_LIMIT_MS = 1_000;
  /** How often a client that has left its own site asks whether that serves again. */
  private static final long RETURN_INTERVAL_MS = 5_000;

  /** What an address says of itself. Each is empty if it names none. */
  record Identity(String cluster, String site) {}

  interface Probe {
    Identity ask(String url, String target) throws Setback;
  }

  /** Where an attempt goes, and the cluster that it is meant for. */
  record Choice(String url, String cluster) {}

  private final List<String> urls;
  private final Probe probe;
  private final Executor threads;
  /** Those that have not answered since they last failed to. */
  private final Set<String> silent = new HashSet<>();
  private final Set<String> probing = new HashSet<>();
  /** What each address said first. */
  private final Map<String, String> clusters = new HashMap<>();
  private final Map<String, String> sites = new HashMap<>();
  /** Those of its site. */
  private List<String> near = List.of();
  /** Those that were given before them, and were silent. They may be all of its own site. */
  private List<String> first = List.of();
  private long nextReturnMs;
  private int current;
  private String cluster = "";
  private long firstAnswerMs;
  private boolean isDecided;
  private Problem failure;
  /** Set for good once two addresses have named different clusters. */
  private Problem mixed;

  Nodes(List<String> urls, Probe probe, Executor threads) {
    this.urls = new ArrayList<>(urls);
    this.probe = probe;
    this.threads = threads;
  }

  boolean areSeveral() {
    return urls.size() > 1;
  }

  /** At first, it waits until it is known which cluster the addresses lead to. */
  synchronized Choice choose(long limitMs) throws Setback {
    if (!isDecided) {
      urls.stream().filter(url -> !clusters.containsKey(url)).forEach(this::ask);
      awaitProbes(limitMs);
    }
    if (!isDecided) {
      decide();
    }
    if (Effort.nowMs() >= nextReturnMs && !nearer().isEmpty()) {
      nextReturnMs = Effort.nowMs() + RETURN_INTERVAL_MS;
      nearer().forEach(url -> threads.execute(() -> returnTo(url)));
    }
    if (mixed != null) {
      throw new Setback(mixed);
    }
    return new Choice(urls.get(current), cluster);
  }

  /** Puts the addresses in order. The other sites get their turns only after this one's nodes. */
  private void decide() {
    // An address that names no cluster may be waiting to join.
    var ours = urls.stream().filter(url -> cluster.equals(clusters.get(url))).toList();
    String own = sites.get(ours.get(0));
    first = List.copyOf(urls.subList(0, own.isEmpty() ? 0 : urls.indexOf(ours.get(0))));
    near = ours.stream().filter(url -> !own.isEmpty() && own.equals(sites.get(url))).toList();
    Collections.shuffle(urls);
    urls.sort(Comparator.comparing(url -> near.contains(url) ? 0 : ours.contains(url) ? 1 : 2));
    isDecided = true;
  }

  /** Those that it would rather use than the current one. */
  private List<String> nearer() {
    String url = urls.get(current);
    if (first.contains(url)) {
      return List.of();
    }
    return near.contains(url) ? first : Stream.concat(first.stream(), near.stream()).toList();
  }

  /** Goes back to a node of the client's own site, if that serves. */
  private void returnTo(String url) {
    try {
      String named = probe.ask(url, "/readyz").cluster();
      synchronized (this) {
        if (named.equals(cluster) && nearer().contains(url)) {
          silent.remove(url);
          current = urls.indexOf(url);
        }
      }
    } catch (Setback notYet) {
      // It is asked again later.
    }
  }

  private void awaitProbes(long limitMs) throws Setback {
    long deadlineMs = Effort.nowMs() + limitMs;
    while (!probing.isEmpty() && (clusters.isEmpty() || patienceLeftMs(limitMs) > 0)) {
      long leftMs = deadlineMs - Effort.nowMs();
      if (leftMs <= 0 || Thread.currentThread().isInterrupted()) {
        throw new Setback(Problem.unsent("there is no answer from " + probing));
      }
      try {
        wait(clusters.isEmpty() ? leftMs : Math.max(1, Math.min(leftMs, patienceLeftMs(limitMs))));
      } catch (InterruptedException interrupted) {
        Thread.currentThread().interrupt();
      }
    }
    if (clusters.isEmpty()) {
      throw new Setback(failure);
    }
  }

  private long patienceLeftMs(long limitMs) {
    long waitMs = 2 * clusters.size() > urls.size() ? MINORITY_LIMIT_MS : STRAGGLER_LIMIT_MS;
    return firstAnswerMs + Math.min(waitMs, limitMs / 2) - Effort.nowMs();
  }

  /** Probes an address in the background. */
  private void ask(String url) {
    boolean isFirst = !isDecided;
    if (probing.add(url)) {
      silent.add(url);
      threads.execute(
          () -> {
            try {
              noteAnswer(url, probe.ask(url, "/healthz"), isFirst);
            } catch (Setback setback) {
              noteFailure(url, setback.problem);
            }
          });
    }
  }

  private synchronized void noteFailure(String url, Problem problem) {
    probing.remove(url);
    // However the probe ended, the caller's own request has not been sent.
    failure = Problem.unsent(problem.detail());
    notifyAll();
  }

  private synchronized void noteAnswer(String url, Identity found, boolean isFirst) {
    String named = found.cluster();
    probing.remove(url);
    silent.remove(url);
    notifyAll();
    if (isFirst) {
      firstAnswerMs = clusters.isEmpty() ? Effort.nowMs() : firstAnswerMs;
      clusters.put(url, named);
      sites.put(url, found.site());
      learn(named);
      if (!named.isEmpty() && !named.equals(cluster)) {
        String detail = url + " is of another cluster than the other addresses; give addresses of one";
        mixed = Problem.refused(409, "mixed_clusters", detail);
      }
    }
  }

  /** Keeps the first cluster that a response names, since a proxy may answer the probes itself. */
  synchronized void learn(String named) {
    cluster = cluster.isEmpty() ? named : cluster;
  }

  /** Moves on to the next node. Of many requests that one node lets down, only the first does. */
  synchronized void blame(String url, Problem problem) {
    int blamed = current;
    // Every node would say the same of a paused vat.
    boolean isBlameless =
        problem.status() == 202 || problem.status() == 429 || problem.code().equals("paused");
    if (isBlameless || !problem.isTransient() || !urls.get(blamed).equals(url)) {
      return;
    }
    if (problem.status() == 0) {
      silent.add(url);
    } else {
      silent.remove(url);
    }
    current = (blamed + 1) % urls.size();
    nextReturnMs = Effort.nowMs() + RETURN_INTERVAL_MS;
    // Backwards, so that the nearest one that answers is chosen last.
    for (int step = urls.size(); step > 0; step--) {
      int node = (blamed + step) % urls.size();
      if (!silent.contains(urls.get(node))) {
        current = node;
      } else if (node != blamed) {
        ask(urls.get(node));
      }
    }
  }
}
