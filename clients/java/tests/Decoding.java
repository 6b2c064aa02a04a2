import com.fasterxml.jackson.databind.ObjectMapper;
import crankworks.*;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** A value is decoded exactly, or not at all. */
final class Decoding {
  public record Priced(long amount, List<Double> rates) {}

  public record Keyed(Map<Byte, Integer> bytes, Map<Float, Integer> floats) {}

  public static void main(String[] arguments) throws IOException {
    check("9007199254740992", null, Double.class, 9007199254740992.0);
    check("9007199254740993", null, Double.class, null);
    check("9007199254740993", null, Object.class, 9007199254740993L);
    check("16777217", null, float.class, null);
    check("0.5", null, float.class, 0.5f);
    check("1e300", null, float.class, null);
    check("1e-300", null, Float.class, null);
    check("[1e300]", null, float[].class, null);
    check("0.0", null, float.class, 0f);
    check("{\"bytes\": {\"-7\": 1}, \"floats\": {\"2\": 1}}", null, Keyed.class, new Keyed(Map.of((byte) -7, 1), Map.of(2f, 1)));
    check("{\"bytes\": {\"200\": 1}}", null, Keyed.class, null);
    check("{\"floats\": {\"16777217\": 1}}", null, Keyed.class, null);
    check("127", null, Byte.class, (byte) 127);
    check("200", null, Byte.class, null);
    check("\"200\"", null, Byte.class, null);
    check("\"9007199254740993\"", null, double.class, null);
    check("2", null, Boolean.class, null);
    check("[200]", null, byte[].class, new byte[] {-56});
    check("[256]", null, byte[].class, null);
    check("[9007199254740993]", null, double[].class, null);
    check("{\"amount\": 1, \"rates\": [2]}", null, Priced.class, new Priced(1, List.of(2.0)));
    check("{\"amount\": 1, \"rates\": [-9007199254740993]}", null, Priced.class, null);
    check("null", "f97c00", Priced.class, null);
  }

  /** With nothing expected, it must throw. */
  private static void check(String json, String cbor, Class<?> type, Object expected) throws IOException {
    var value = new ObjectMapper().readTree(json);
    var answer = new Answer(value, cbor, null, List.of());
    var event = new Event("c", 0, 0, 0, "t", "i", "x", value, cbor, null, null, List.of());
    for (var decode : List.<Supplier<Object>>of(() -> answer.as(type), () -> event.as(type))) {
      Object[] got = {};
      try {
        got = new Object[] {decode.get()};
      } catch (IllegalArgumentException unfit) {
        // It has got nothing.
      }
      if (!Arrays.deepEquals(got, expected == null ? new Object[0] : new Object[] {expected})) {
        throw new AssertionError(json + " as " + type + " is " + Arrays.deepToString(got));
      }
    }
  }
}
