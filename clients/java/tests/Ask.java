import crankworks.Call;
import crankworks.Client;
import crankworks.Config;
import crankworks.CrankException;
import crankworks.Read;
import java.time.Duration;

/** Asks one thing of some addresses, for the table of exchanges that all clients share. */
final class Ask {
  public static void main(String[] arguments) throws CrankException {
    var client = new Client(new Config(arguments[0].split(",")));
    switch (arguments[1]) {
      case "call" -> client.send(new Call("t", "i", "m", null));
      case "long read" -> client.send(new Read("t", "i", "v", "x".repeat(70_000)));
      case "feed" -> client.withTimeout(Duration.ofSeconds(5)).feed("t", "i").next();
      case "trace" -> client.trace("r");
      case "close" -> client.takeSnapshot(true);
      default -> client.cancel("r");
    }
  }
}
