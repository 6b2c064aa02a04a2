package crankworks;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A response's body, read against a deadline. The JDK's own timeout ends with the headers. */
final class Body implements Flow.Subscriber<List<ByteBuffer>>, AutoCloseable {
  /** Some bytes, or an error, or neither at the end. */
  private record Arrival(List<ByteBuffer> buffers, Throwable error) {}

  private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  private final ArrayDeque<ByteBuffer> unread = new ArrayDeque<>();
  private boolean hasEnded;

  /** The next whole line without its newline, or null at the end. */
  byte[] line(long deadlineMs) throws Setback {
    var line = new ByteArrayOutputStream(256);
    while (fill(deadlineMs)) {
      ByteBuffer buffer = unread.peek();
      int end = buffer.position();
      while (end < buffer.limit() && buffer.get(end) != '\n') {
        end++;
      }
      move(buffer, end - buffer.position(), line);
      if (buffer.hasRemaining()) {
        buffer.get();
        return line.toByteArray();
      }
    }
    return null;
  }

  byte[] all(long deadlineMs) throws Setback {
    var all = new ByteArrayOutputStream();
    while (fill(deadlineMs)) {
      move(unread.peek(), unread.peek().remaining(), all);
    }
    return all.toByteArray();
  }

  private static void move(ByteBuffer from, int count, ByteArrayOutputStream to) {
    byte[] bytes = new byte[count];
    from.get(bytes);
    to.writeBytes(bytes);
  }

  /** Waits until the first buffer has something unread. Returns false at the end. */
  private boolean fill(long deadlineMs) throws Setback {
    while (!hasEnded) {
      while (!unread.isEmpty() && !unread.peek().hasRemaining()) {
        unread.remove();
      }
      if (!unread.isEmpty()) {
        return true;
      }
      Arrival arrival = null;
      try {
        arrival = arrivals.poll(deadlineMs - Effort.nowMs(), TimeUnit.MILLISECONDS);
      } catch (InterruptedException interrupted) {
        Thread.currentThread().interrupt();
      }
      if (arrival == null) {
        throw new Setback(Problem.unanswered("the node has not answered in time"));
      } else if (arrival.buffers() != null) {
        unread.addAll(arrival.buffers());
        subscription.join().request(1);
      } else if (arrival.error() == null) {
        hasEnded = true;
      } else {
        throw new Setback(Problem.unanswered("the response was cut short: " + arrival.error()));
      }
    }
    return false;
  }

  /** Closes the connection, unless all has been read. */
  @Override
  public void close() {
    if (!hasEnded) {
      subscription.thenAccept(Flow.Subscription::cancel);
    }
  }

  @Override
  public void onSubscribe(Flow.Subscription given) {
    subscription.complete(given);
    given.request(1);
  }

  @Override
  public void onNext(List<ByteBuffer> buffers) {
    arrivals.add(new Arrival(buffers, null));
  }

  @Override
  public void onError(Throwable error) {
    arrivals.add(new Arrival(null, error));
  }

  @Override
  public void onComplete() {
    arrivals.add(new Arrival(null, null));
  }
}
